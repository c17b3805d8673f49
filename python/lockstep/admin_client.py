"""The admin clients. Their methods are documented in _admin.py."""

from lockstep import _admin
from lockstep._asyncio_driver import AsyncConnection, make_async
from lockstep._blocking_driver import BlockingConnection, make_blocking


class AdminClient(_admin.AdminSession, BlockingConnection):
    """Administers a cluster through its elected controller. Thread-safe.

    A command survives a change of controller and acts once. BusyError means: try again later.
    """

    get_status = make_blocking(_admin.get_status)
    plan_rollout = make_blocking(_admin.plan_rollout)
    roll_out = make_blocking(_admin.roll_out)
    wait_for_rollout = make_blocking(_admin.wait_for_rollout)
    activate_rollout = make_blocking(_admin.activate_rollout)
    abort_rollout = make_blocking(_admin.abort_rollout)
    roll_back = make_blocking(_admin.roll_back)
    retire_previous_version = make_blocking(_admin.retire_previous_version)
    list_aliases = make_blocking(_admin.list_aliases)
    delete_alias = make_blocking(_admin.delete_alias)
    block_ids = make_blocking(_admin.block_ids)
    unblock_ids = make_blocking(_admin.unblock_ids)
    list_blocked_ids = make_blocking(_admin.list_blocked_ids)
    list_blocked_string_ids = make_blocking(_admin.list_blocked_string_ids)
    drain_node = make_blocking(_admin.drain_node)
    undrain_node = make_blocking(_admin.undrain_node)
    remove_node = make_blocking(_admin.remove_node)
    get_log_position = make_blocking(_admin.get_log_position)
    create_space = make_blocking(_admin.create_space)
    create_attribute = make_blocking(_admin.create_attribute)
    list_missing_vectors = make_blocking(_admin.list_missing_vectors)
    restore_log = make_blocking(_admin.restore_log)


class AsyncAdminClient(_admin.AdminSession, AsyncConnection):
    """AdminClient for asyncio. An instance belongs to the event loop of its first call."""

    get_status = make_async(_admin.get_status)
    plan_rollout = make_async(_admin.plan_rollout)
    roll_out = make_async(_admin.roll_out)
    wait_for_rollout = make_async(_admin.wait_for_rollout)
    activate_rollout = make_async(_admin.activate_rollout)
    abort_rollout = make_async(_admin.abort_rollout)
    roll_back = make_async(_admin.roll_back)
    retire_previous_version = make_async(_admin.retire_previous_version)
    list_aliases = make_async(_admin.list_aliases)
    delete_alias = make_async(_admin.delete_alias)
    block_ids = make_async(_admin.block_ids)
    unblock_ids = make_async(_admin.unblock_ids)
    list_blocked_ids = make_async(_admin.list_blocked_ids)
    list_blocked_string_ids = make_async(_admin.list_blocked_string_ids)
    drain_node = make_async(_admin.drain_node)
    undrain_node = make_async(_admin.undrain_node)
    remove_node = make_async(_admin.remove_node)
    get_log_position = make_async(_admin.get_log_position)
    create_space = make_async(_admin.create_space)
    create_attribute = make_async(_admin.create_attribute)
    list_missing_vectors = make_async(_admin.list_missing_vectors)
    restore_log = make_async(_admin.restore_log)
