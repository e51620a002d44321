"""Keeps a script away from the network, and from other tests' processes."""

# The script has only a loopback of its own, and whatever it starts ends with it.
ISOLATED = ["unshare", "--net", "--pid", "--fork", "--kill-child", "--mount-proc"]
ISOLATED += ["sh", "-c", 'ip link set lo up && "$@"', "sh"]
# These keep libraries from looking for an outside address, or reporting to one.
OFFLINE = {"DAFT_ANALYTICS_ENABLED": "0", "DO_NOT_TRACK": "true", "AWS_EC2_METADATA_DISABLED": "true"}
