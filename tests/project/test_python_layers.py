"""The parts of the Python package form layers: each imports only from lower layers, so no two form a cycle."""

import ast
import graphlib
from pathlib import Path

import pytest

PACKAGE = Path(__file__).parents[2] / "python" / "treadle"
# The lowest layer comes first. Parts that share a layer may not import each other. "treadle" is the public API.
LAYERS = [
    {
        "_ids",
        "_libc",
        "_native",
        "_native_types",
        "_terminal",
        "_threads",
        "runtime_env",
        "util.annotations",
        "util.debug",
    },
    {"_process_names", "exceptions", "types"},
    {"_group_handle", "_live_handles"},
    {"job_config", "util.scheduling_strategies"},
    {"_daemon", "_options", "_runtime_env", "_serialization"},
    {"_modules", "util.placement_group"},
    {"_resuming"},
    {"_job_runner", "_session", "cloudpickle", "util.check_serialize", "util.serialization"},
    {"_objects"},
    {"_submission", "util.helpers"},
    {"actor", "remote_function", "runtime_context"},
    {"_remote", "util.actor_pool"},
    {"_executor", "_observability", "_worker"},
    {"_output"},
    {"tables"},
    {"_hooks", "util"},
    {"treadle"},
    {"_dask", "cluster_utils", "job_submission", "util.metrics"},
    {"_as_ray"},
    {"util.dask", "util.joblib", "util.multiprocessing", "util.queue", "util.state"},
]
LEVELS = {part: level for level, layer in enumerate(LAYERS) for part in layer}


def part_of(module):
    """The part that holds a module or a name, which is given without the leading "treadle."."""
    names = module.split(".")
    return next((part for part in (".".join(names[:2]), names[0]) if part in LEVELS), "treadle")


def imports_in(source):
    """Every name imported from the package, including imports inside functions and imports for type checking."""
    for node in ast.walk(ast.parse(source)):
        if isinstance(node, ast.Import | ast.ImportFrom):
            assert not getattr(node, "level", 0), "use absolute imports"
            prefix = f"{node.module}." if isinstance(node, ast.ImportFrom) else ""
            names = [prefix + alias.name for alias in node.names]
            yield from (name.removeprefix("treadle.") for name in names if name.partition(".")[0] == "treadle")


def forbidden_imports(module, source):
    own = part_of(module)
    others = {part_of(name) for name in imports_in(source)} - {own}
    return {other for other in others if LEVELS[other] >= LEVELS[own]}


def test_every_module_is_in_a_layer_and_imports_only_from_lower_layers():
    for path in PACKAGE.rglob("*.py"):
        module = ".".join(path.relative_to(PACKAGE).with_suffix("").parts)
        assert module == "__init__" or part_of(module) != "treadle", f"add {module} to LAYERS"
        assert not forbidden_imports(module, path.read_text()), module


def without_typing(source):
    statements = ast.parse(source).body
    kept = [it.orelse if ast.unparse(it).startswith("if TYPE_CHECKING:") else [it] for it in statements]
    return "\n".join(ast.unparse(it) for part in kept for it in part)


def test_no_modules_import_each_other_in_a_circle():
    names = {path: ".".join(path.relative_to(PACKAGE).with_suffix("").parts) for path in PACKAGE.rglob("*.py")}
    sources = {name.removesuffix(".__init__"): path.read_text() for path, name in names.items()}
    imported = {
        module: {name if name in sources else name.rpartition(".")[0] for name in imports_in(without_typing(source))}
        for module, source in sources.items()
    }
    graphlib.TopologicalSorter(imported).prepare()


@pytest.mark.parametrize(
    ("source", "part"),
    [
        ("from treadle._worker import process", "_worker"),
        ("def later():\n    from treadle import _options", "_options"),
        ("from treadle import get", "treadle"),
        ("import treadle.util.dask", "util.dask"),
    ],
)
def test_an_upward_or_sideways_import_is_found(source, part):
    assert forbidden_imports("_serialization.pickling", source) == {part}
