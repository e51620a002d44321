# Daft read a relative path in the job's first folder

## How it showed

A script changed folder for each day, and every sum was the first day's. Queries from several tasks at once raised `KeyError('0')`.

Found by a black-box test of the libraries.

## The cause

Daft's scheduler and workers are actors, which stay where they began. A job had one scheduler, but each process numbers its plans from 0.

## The fix

Each query carries its caller's folder, which the scheduler and the workers enter. Each calling process has a scheduler of its own.
Under a `working_dir`, a relative path to what the caller has written is made absolute, since the job's copy is out of date.

## The cost

Each process that runs queries has its own worker on every node.

## The test

`check/libraries/test_daft_surroundings.py`.
