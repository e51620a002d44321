# Other users saw the token in a git requirement

## How it showed

While a node installed `git+https://TOKEN@host/repository`, `ps` showed the token to every user of the machine.

## The cause

uv gets the requirement on its standard input, but puts the URL on git's command line.

## The fix

The login is taken out of the URL, and a credential helper reads it from a variable (`git_logins.py`). A nested
requirements file or a local project cannot be rewritten, so one that has such a login is refused, with advice.

## The cost

That refusal. A login that only a remote package's own metadata holds is not seen, and so is not hidden.

## The test

`test_git_gets_a_requirements_login_and_no_command_line_shows_it`, in `tests/operations/test_local_strangers.py`.
