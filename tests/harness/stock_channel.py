"""A gRPC channel with the settings that deploy/ publishes for stock clients."""

import json

import grpc

from harness.binary import REPOSITORY

SERVICE_CONFIG_PATH = REPOSITORY / "deploy/grpc_service_config.json"
CHANNEL_OPTIONS_PATH = REPOSITORY / "deploy/grpc_channel_options.json"


def open_stock_channel(addresses, has_keepalive=True):
    options = json.loads(CHANNEL_OPTIONS_PATH.read_text()) if has_keepalive else {}
    options |= {
        "grpc.service_config": SERVICE_CONFIG_PATH.read_text(),
        "grpc.enable_http_proxy": 0,
    }
    return grpc.insecure_channel("ipv4:" + ",".join(addresses), [*options.items()])
