# Another process's `runtime_env`, or a link to a subfolder, ran other code than was sent

## How it showed

An actor with newer files of the job's folder returned its context's `runtime_env`, and the driver's task with it ran the job's old
code. And if the module path had a link straight to a subfolder of the `working_dir`, tasks imported from the live folder.

Found by an independent tester of the fixes.

## The cause

[A shipped path](contexts-runtime-env-sent-other-files.md) was matched with this process's packages by its text alone.
[A package's other names](linked-subfolder-ran-other-code.md) covered only subfolders that were links themselves.

## The fix

A shipped path has its archive's digest, and stands only for that archive, if this process or its job has it. Elsewhere it is an
ordinary path, which is read anew. The other names cover every subfolder that was sent.

## The cost

Packing resolves the path of each folder.

## The test

`test_another_processs_runtime_env_does_not_stand_for_this_ones_files` and the test before it, in `tests/api/test_runtime_env.py`.
