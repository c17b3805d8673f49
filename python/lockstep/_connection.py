"""The gRPC channels of a client."""

import json
import os
from collections.abc import Sequence
from pathlib import Path
from typing import Any, ClassVar

import grpc

from lockstep._fork import fork_monitor
from lockstep.errors import LockstepError, make_error

FilePath = str | os.PathLike[str]

_CHANNEL_OPTIONS = (
    # A blocklist of string ids can have 256 MB.
    ("grpc.max_receive_message_length", -1),
    ("grpc.enable_http_proxy", 0),
    ("grpc.use_local_subchannel_pool", 1),
    # A restarted server is used again within a second.
    ("grpc.initial_reconnect_backoff_ms", 100),
    ("grpc.max_reconnect_backoff_ms", 1000),
    # The timeout of one connection attempt, as to a paused server. The default is 20 s.
    ("grpc.min_reconnect_backoff_ms", 3000),
    # A server that keeps its name on a new address too. The default is 30 s.
    ("grpc.dns_min_time_between_resolutions_ms", 1000),
    # A connection that is silent for 3 s during calls is replaced: after packet loss, TCP's backoff
    # can stall it for far longer than the loss lasted.
    ("grpc.keepalive_time_ms", 1000),
    ("grpc.keepalive_timeout_ms", 2000),
    ("grpc.http2.ping_timeout_ms", 2000),
    ("grpc.http2.max_pings_without_data", 0),
)


def _read_addresses(cluster_file: FilePath, *roles: str) -> list[str]:
    processes = json.loads(Path(cluster_file).read_bytes())["processes"]
    return [process["grpc_address"] for process in processes if process["role"] in roles]


def read_router_addresses(cluster_file: FilePath) -> list[str]:
    """Returns the routers and servers in the cluster.json that `lockstep up` wrote."""
    return _read_addresses(cluster_file, "router", "server")


def read_controller_addresses(cluster_file: FilePath) -> list[str]:
    """Returns the controllers in the cluster.json that `lockstep up` wrote."""
    return _read_addresses(cluster_file, "controller")


def convert_rpc_error(address: str, error: Any) -> LockstepError:
    return make_error(error.code().name, f"{error.details()} (from {address})")


class Connection:
    """Opens each channel at its first use, so that it belongs to the caller's event loop."""

    # The module grpc or grpc.aio.
    _grpc_api: ClassVar[Any]

    def __init__(
        self, addresses: str | Sequence[str], token: str | None, tls_ca: FilePath | None
    ) -> None:
        entries = addresses.split(",") if isinstance(addresses, str) else addresses
        self._addresses = [address.strip() for address in entries]
        if not self._addresses or not all(self._addresses):
            raise ValueError(f"expected one or more host:port addresses, got {addresses!r}")
        if not isinstance(token, str | None):
            raise TypeError(f"token has type {type(token).__name__}; expected str")
        self._metadata = (("authorization", f"Bearer {token.strip()}"),) if token else ()
        self._tls = (
            None if tls_ca is None else grpc.ssl_channel_credentials(Path(tls_ca).read_bytes())
        )
        self._channels: dict[str, Any] = {}
        self._methods: dict[tuple[str, str], Any] = {}

    def _get_channel(self, address: str) -> Any:
        fork_monitor.check_process()
        if address not in self._channels:
            fork_monitor.has_opened_channel = True
            if self._tls is None:
                channel = self._grpc_api.insecure_channel(address, _CHANNEL_OPTIONS)
            else:
                channel = self._grpc_api.secure_channel(address, self._tls, _CHANNEL_OPTIONS)
            self._channels.setdefault(address, channel)
        return self._channels[address]

    def _get_method(self, address: str, method: str) -> Any:
        """Returns the callable of a unary method, from bytes to bytes."""
        fork_monitor.check_process()
        if (address, method) not in self._methods:
            self._methods[address, method] = self._get_channel(address).unary_unary(method)
        return self._methods[address, method]

    def _release_channels(self) -> list[Any]:
        channels = list(self._channels.values())
        self._channels.clear()
        self._methods.clear()
        fork_monitor.streaming_clients.discard(self)
        return channels
