# A pool missed the driver's settings of libraries

## How it showed

After `decimal.getcontext().prec = 3`, a pool's calls computed with 28 digits.

Found by a black-box test that compared programs with the standard pool.

## The cause

Each process imports libraries anew.

## The fix

None: the bug is open. An attempt was undone. It (d4f19bd9, ddb7b6d1) read a list of common settings at `Pool()`, and wrote them when a process imported their library. A black-box test of it found three new bugs:

- Modules were imported under settings that the driver had made only after its own import, so they raised or rounded.
- What an import did to the settings was put back, even a mode that had not been sent, or the work of a reload.
- A set-up that used only `csv`, `calendar` or `decimal` was skipped, although not all of their state had been sent. Running it again would add to a setting twice.

A fix needs the settings as they were at each of the driver's imports, which nothing records.

## The cost

None.

## The test

In `tests/known_issues`: `pool_misses_a_change_to_an_installed_module.py`, `pool_skips_a_set_up_that_also_changes_its_module.py`, `pool_misses_a_set_up_of_another_library.py`.

In `tests/fixed_issues`, for what the attempt broke: `pool_imports_a_module_under_the_drivers_later_settings.py`, `pool_undoes_a_setting_that_an_import_makes.py`, `pool_skips_a_set_up_of_csv_or_calendar.py`.
