# Other users saw the values of a job's install options

## How it showed

While a node installed packages, `ps` showed every user the name in `--reinstall-package=NAME`.

Found by the developer who hid the settings of builds.

## The cause

An option stayed on uv's command line unless Treadle knew of another way to pass it.

## The fix

The rule is now the other way round. The command line holds only flags, and values from uv's own fixed lists. Any other
value goes in a variable or among the requirements, or its option is refused, with the advice to set it in a `uv.toml`
(`uv_inputs.py`). `--reinstall-package` and its like become the flags for every package, which install the same in an empty
environment. At first that refused `-U -P name`, since uv then had one flag twice. Each flag is now given once.

**Still open.** git takes a repository's URL only on its command line, where it also puts those of submodules. A build runs
whatever commands it likes, and `--config-settings-package` must name the package that is built. Linux shows a command
line [to every user or to none](other-users-see-titles-and-settings.md), so only `hidepid` on `/proc` hides these. To refuse
them would be to refuse every git requirement and every source package.

Four ways to hide a repository were tried with uv and git, while another process read every command line:

| Way | Result |
|---|---|
| uv gets a stand-in URL, and git's `insteadOf` has the true one. | git puts the true URL on the command line of `git-remote-http`. |
| uv gets the true URL, and git a helper that reads it from a variable. | uv puts it on the command lines of `git fetch` and `git submodule`. |
| uv gets a stand-in, and git that helper. | A lone HTTP requirement is hidden. But a second requirement with the true URL, as another package may have, shows it and fails with "conflicting URLs". And `direct_url.json` records the stand-in, so `pip freeze` gives a wrong answer. |
| A stand-in for an `ssh` URL. | git gives `ssh` the repository's path as an argument. |

The third would break installs that work, and still leave `ssh`, submodules and builds, so it was not kept.

The refusal of an option is an open bug too, since the option is valid. Passing it on is the leak above, and uv has no variable for it.

## The cost

`--extra`, `--group`, `--target`, `--no-build-isolation-package`, `--upgrade-package` with a version, a bare package's name
and a few others are refused among the options. `-r` there takes only a requirements file.

## The test

`test_no_command_line_shows_the_value_of_any_option_of_uvs`, in `tests/operations/test_local_strangers.py`.
`tests/known_issues/security/other_users_see_a_repositorys_name.py` shows what is open, and is expected to fail.
