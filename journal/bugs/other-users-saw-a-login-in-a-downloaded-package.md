# Other users saw a git token in a downloaded package's dependencies

## How it showed

A wheel that a node downloaded required `git+https://TOKEN@host/repository`, and `ps` showed the token to every user.

Found by the developer who hid the tokens in a job's own requirements.

## The cause

uv puts the URL on git's command line. Treadle looked for logins only in the files that it could read before uv started.

## The fix

Such a package is refused, with advice. uv logs each git URL, and has git open or make a repository, before it gives git
the URL. So uv is given a `git` that fails once the log has a login (`git_logins.guard`). That holds wherever uv has found
the URL, which includes the dependencies that only a build shows.

## The cost

The package can no longer be installed as it is. The fix relies on that order in uv, which the test checks, and which uv
0.5.0, 0.7.0 and 0.14.0 all keep. The message of a failed installation has one more line for each git requirement.

## The test

`test_a_login_that_only_uv_finds_is_refused_before_any_command_line_shows_it`, in `tests/operations/test_local_strangers.py`.
