# Other users saw the token in a git requirement

## How it showed

While a node installed `git+https://TOKEN@host/repository`, `ps` showed the token to every user of the machine.

Found by a developer or an independent reviewer, while fixing or attacking other bugs. Which of them was not recorded.

## The cause

uv gets the requirement on its standard input, but puts the URL on git's command line.

## The fix

The login is taken out of the URL, and a credential helper reads it from a variable (`git_logins.py`). A file that
is included with `-r` and leads to a login is replaced by its lines, and so is treated in the same way.

uv reads a constraints file, and a local project's or wheel's dependencies and `tool.uv.sources`, for itself. A login there
is refused, with advice, because such a package cannot be installed as it is with the login hidden:

- A wrapper around git comes too late, since Linux shows the arguments from the moment that the wrapper starts.
- An override replaces every package's requirement of that name, with its extras and markers, so other packages might be
  installed than were asked for. It does not reach a build's requirements either.
- In a rewritten copy of a project, relative paths and a version that comes from git would mean something else.

## The cost

That refusal, which also meets a mere user name, since a token looks the same, and an extra that is not installed.
[A login that only uv finds](other-users-saw-a-login-in-a-downloaded-package.md) is refused too.

## The test

`test_git_gets_a_requirements_login_and_no_command_line_shows_it`, in `tests/operations/test_local_strangers.py`.
