"""What Train imports to deal with devices.

Ray's own modules for this ask the cloud's metadata server whether the machine has a TPU. No node of Treadle's has one.
"""

from typing import NoReturn

from treadle._as_ray.adapter import StandIn
from treadle.exceptions import UnsupportedError


def _needs_tpus(*_args: object, **_keywords: object) -> NoReturn:
    raise UnsupportedError("Treadle does not support Ray Train's `use_tpu`.")


def _no_tpu(*_args: object) -> None:
    pass


class _TpuManager:
    get_current_node_tpu_worker_id = staticmethod(_no_tpu)


class _TpuSlice:
    __init__ = _needs_tpus


STAND_INS: dict[str, StandIn] = {
    "ray._private.accelerators": {"TPUAcceleratorManager": _TpuManager},
    "ray._private.accelerators.amd_gpu": {"HIP_VISIBLE_DEVICES_ENV_VAR": "HIP_VISIBLE_DEVICES"},
    "ray._private.accelerators.hpu": {"HPU_PACKAGE_AVAILABLE": False},
    "ray._private.accelerators.neuron": {"NEURON_RT_VISIBLE_CORES_ENV_VAR": "NEURON_RT_VISIBLE_CORES"},
    "ray._private.accelerators.npu": {"ASCEND_RT_VISIBLE_DEVICES_ENV_VAR": "ASCEND_RT_VISIBLE_DEVICES"},
    "ray._private.accelerators.nvidia_gpu": {"CUDA_VISIBLE_DEVICES_ENV_VAR": "CUDA_VISIBLE_DEVICES"},
    "ray._private.accelerators.tpu": {
        "DEFAULT_MEGASCALE_PORT": None,
        "TPU_VISIBLE_DEVICES_ENV_VAR": "TPU_VISIBLE_DEVICES",
        "wait_for_tpu_vfio_ready": _needs_tpus,
    },
    "ray.util.tpu": {
        "SlicePlacementGroup": _TpuSlice,
        "get_current_pod_name": _no_tpu,
        "get_num_tpu_slices": _needs_tpus,
        "get_tpu_coordinator_env_vars": _needs_tpus,
        "get_tpu_num_slices_for_workers": _needs_tpus,
        "get_tpu_slice_name_from_node": _no_tpu,
        "get_tpu_version_from_type": _needs_tpus,
        "get_tpu_worker_resources": _needs_tpus,
    },
}
