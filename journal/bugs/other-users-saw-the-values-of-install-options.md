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

To give uv a stand-in URL, and git a helper that reads the true one from a variable, was considered but not built. It would hide only
the HTTP URLs that a job names itself, since `ssh` takes the path as an argument. And uv would then refuse a package that names the
same repository by its true URL, and would record the stand-in as the origin of what it installs.

## The cost

`--extra`, `--group`, `--target`, `--no-build-isolation-package`, `--upgrade-package` with a version, a bare package's name
and a few others are refused among the options. `-r` there takes only a requirements file.

## The test

`test_no_command_line_shows_the_value_of_any_option_of_uvs`, in `tests/operations/test_local_strangers.py`.
`tests/known_issues/security/other_users_see_a_repositorys_name.py` shows what is open, and is expected to fail.
