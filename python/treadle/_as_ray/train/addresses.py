"""Stands in for `ray._common.network_utils`. Train's workers connect to each other by themselves."""

import socket


def is_ipv6(host: str) -> bool:
    return ":" in host


def build_address(host: str, port: int | str) -> str:
    return f"[{host}]:{port}" if is_ipv6(host) else f"{host}:{port}"


def find_free_port(family: socket.AddressFamily = socket.AF_INET) -> int:
    with socket.create_server(("", 0), family=family) as probe:
        return int(probe.getsockname()[1])
