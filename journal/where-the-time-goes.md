# Where the heavy night's time goes

The question for 400 machines: do they compute, send or wait, and why are the last ones last? One machine cannot say, since its nodes share a kernel and have no network.
