# Other users saw a job's secrets in command lines

## How it showed

After `treadle submit -- env PASSWORD=... COMMAND`, `ps` showed the password for as long as the job ran. It also
showed the URLs in `pip_install_options`.

Found by the independent review of a92818d.

## The cause

The command was among the arguments of the job's runner and of the waiting client, and the options were among uv's.

## The fix

The runner reads the command from its standard input, and the client blanks its own arguments. uv gets every URL through
its variables or its standard input.
A job's default name, which a plain dashboard link shows, is a single word that sets no variable.

## The cost

The runner's input begins with a line of JSON. `ps` shows only `treadle submit` for a waiting client.

## The test

The two tests in `tests/operations/test_local_strangers.py` whose names begin `test_no_command_line_shows`.
