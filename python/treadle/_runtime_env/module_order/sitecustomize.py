"""Orders the module path of each Python that a job starts. That Python may be any version, and need not have Treadle.

Under a task, a `working_dir` that the driver has appended to its path goes last. Under a submitted command, the
`py_modules` stay ahead of the `working_dir`. Python puts a script's folder before all of `PYTHONPATH`, and only after
it has run this module, so that order is put right as each import begins.
"""

import importlib.util
import os
import sys


class _ModulesFirst:
    def __init__(self, modules: str) -> None:
        self._modules, self._working_dir = modules, os.path.realpath(os.path.dirname(modules))

    def find_spec(self, *_arguments: object) -> None:
        for place, entry in enumerate(sys.path):
            if entry == self._modules:
                return
            if os.path.exists(entry or ".") and os.path.realpath(entry) == self._working_dir:
                sys.path.insert(place, self._modules)
                return


def _install() -> None:
    place = sys.path.index(os.path.dirname(__file__))
    del sys.path[place]
    if os.environ.get("TREADLE_SEARCHED_LAST"):
        sys.path.append(os.environ["TREADLE_SEARCHED_LAST"])
    else:  # The runner has put the folder of the `py_modules` just after this one.
        sys.meta_path.insert(0, _ModulesFirst(sys.path[place]))
    # The job or the node may have a module of this name too.
    own = sys.modules.pop(__name__)
    sys.modules[__name__] = importlib.import_module(__name__) if importlib.util.find_spec(__name__) else own


if __name__ == "sitecustomize":
    _install()
