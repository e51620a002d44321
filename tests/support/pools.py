"""Makes a `Pool` as a user does who has read its error."""

import ast
import re

from treadle.exceptions import UnsupportedError
from treadle.util.multiprocessing import Pool


def advised_pool(*arguments):
    """If the pool is refused, passes the `fresh_imports` that the error gives."""
    try:
        return Pool(*arguments)
    except UnsupportedError as error:
        return Pool(*arguments, fresh_imports=ast.literal_eval(re.search(r"fresh_imports=(\[.*\])", str(error))[1]))
