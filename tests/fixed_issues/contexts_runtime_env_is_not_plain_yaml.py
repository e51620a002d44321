"""`yaml.safe_dump` refuses the dict of the context's `runtime_env` if that has a `working_dir`. With `--control` it has none."""

import sys
import tempfile

import yaml

import treadle

with tempfile.TemporaryDirectory() as folder:
    runtime_env = {"env_vars": {"STAGE": "1"}} if "--control" in sys.argv else {"working_dir": folder}
    with treadle.init(num_cpus=1, object_store_memory=64 << 20, runtime_env=runtime_env):
        fields = treadle.get_runtime_context().runtime_env.to_dict()
try:
    yaml.safe_dump(fields)
except yaml.YAMLError as error:
    print(f"BUG: {error!r}")
    sys.exit(1)
print("ok: it is plain YAML")
