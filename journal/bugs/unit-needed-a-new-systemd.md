# The unit needed systemd 251

## How it showed

The unit used the specifier `%d`, which the systemd of Ubuntu 22.04 and RHEL 8 lacks.

Found by an independent review of 0.1.0.

## The cause

It had been validated only against systemd 252.

## The fix

A privileged `ExecStartPre` copies the key into the unit's runtime directory. `${CREDENTIALS_DIRECTORY}` would still have needed 247,
and reading `/etc` directly would have made users change the key's owner. No older systemd was run.

## The cost

None.

## The test

`test_the_unit_has_no_specifier_or_credential_that_systemd_239_lacks` in `tests/operations/test_deploy.py`.
