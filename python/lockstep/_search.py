"""The search operations that Client and AsyncClient share."""

from collections.abc import Sequence

from lockstep import _messages
from lockstep._arrays import (
    Ids,
    check_column,
    convert_id,
    list_values,
)
from lockstep._messages import Vectors
from lockstep._operation import Operation
from lockstep._search_session import SERVICE, SearchSession, get_call_timeout_s
from lockstep.types import Answer, EpochInfo, GroupLimit, ItemsAnswer, TagFilter


def search(
    session: SearchSession,
    vector: Vectors,
    k: int,
    *,
    space: str | None = None,
    filter: TagFilter | None = None,
    exclude_ids: Ids | None = None,
    group_limit: GroupLimit | None = None,
    return_attributes: Sequence[str] = (),
    version: str | None = None,
    alias: str | None = None,
    allow_partial: bool = False,
    min_log_position: int = 0,
    max_staleness_ms: int | None = None,
    timeout_s: float | None = None,
) -> Operation[Answer]:
    """Returns the top k for a vector in space, or for a mapping from space to vector."""
    request = session._make_request(
        k,
        filter,
        exclude_ids,
        group_limit,
        return_attributes,
        version,
        alias,
        allow_partial,
        min_log_position,
        max_staleness_ms,
        timeout_s,
    )
    _messages.add_vectors(request, _messages.convert_vectors(vector, space, axis_count=1))
    return (yield from session._send_request(request))


def search_multi(
    session: SearchSession,
    vectors: Vectors,
    k: int,
    *,
    space: str | None = None,
    filter: TagFilter | None = None,
    exclude_ids: Ids | None = None,
    group_limit: GroupLimit | None = None,
    return_attributes: Sequence[str] = (),
    version: str | None = None,
    alias: str | None = None,
    allow_partial: bool = False,
    min_log_position: int = 0,
    max_staleness_ms: int | None = None,
    timeout_s: float | None = None,
) -> Operation[Answer]:
    """Returns one top k for up to 8 rows of a matrix, by each item's highest score."""
    request = session._make_request(
        k,
        filter,
        exclude_ids,
        group_limit,
        return_attributes,
        version,
        alias,
        allow_partial,
        min_log_position,
        max_staleness_ms,
        timeout_s,
    )
    for name, matrix in _messages.convert_vectors(vectors, space, axis_count=2).items():
        if len(matrix) == 0:
            raise ValueError(f"the array in space {name!r} has no row")
        for row in matrix:
            _messages.add_vectors(request, {name: row})
    return (yield from session._send_request(request))


def search_similar(
    session: SearchSession,
    item_id: int | str,
    k: int,
    *,
    filter: TagFilter | None = None,
    exclude_ids: Ids | None = None,
    group_limit: GroupLimit | None = None,
    return_attributes: Sequence[str] = (),
    version: str | None = None,
    alias: str | None = None,
    allow_partial: bool = False,
    min_log_position: int = 0,
    max_staleness_ms: int | None = None,
    timeout_s: float | None = None,
) -> Operation[Answer]:
    """Returns the top k for the vector of an item in the active version, without that item."""
    request = session._make_request(
        k,
        filter,
        exclude_ids,
        group_limit,
        return_attributes,
        version,
        alias,
        allow_partial,
        min_log_position,
        max_staleness_ms,
        timeout_s,
    )
    if isinstance(item_id, str):
        request.string_item_id = item_id
    elif (number := convert_id(item_id, "item_id")) < 0:
        request.string_item_id = str(number)
    else:
        request.item_id = number
    return (yield from session._send_request(request))


def search_batch(
    session: SearchSession,
    vectors: Vectors,
    k: int,
    *,
    space: str | None = None,
    filter: TagFilter | None = None,
    exclude_ids: Ids | None = None,
    group_limit: GroupLimit | None = None,
    return_attributes: Sequence[str] = (),
    version: str | None = None,
    alias: str | None = None,
    allow_partial: bool = False,
    min_log_position: int = 0,
    max_staleness_ms: int | None = None,
    timeout_s: float | None = None,
) -> Operation[list[Answer]]:
    """Returns an answer for each row of a matrix, all under one epoch."""
    template = session._make_request(
        k,
        filter,
        exclude_ids,
        group_limit,
        return_attributes,
        version,
        alias,
        allow_partial,
        min_log_position,
        max_staleness_ms,
        timeout_s,
    )
    matrices = _messages.convert_vectors(vectors, space, axis_count=2)
    response = yield from session._routers.call_routers(
        SERVICE + "BatchSearch",
        _messages.serialize_batch(template, matrices),
        get_call_timeout_s(template),
    )
    messages = _messages.BatchSearchResponse.FromString(response.payload).responses
    session._routers.record_answer(response, any(message.was_forwarded for message in messages))
    answers = list(map(_messages.convert_response, messages))
    session.observe_epoch(answers[0].epoch if answers else 0)
    return answers


def get_items(
    session: SearchSession,
    ids: Ids,
    *,
    space: str | None = None,
    omit_vectors: bool = False,
    version: str | None = None,
    alias: str | None = None,
    min_log_position: int = 0,
    max_staleness_ms: int | None = None,
    timeout_s: float | None = None,
) -> Operation[ItemsAnswer]:
    """Returns what the version of space, or the active one, stores for up to 1,000 ids."""
    check_column(ids, "ids", is_ordered=False)
    id_list = [
        value if isinstance(value, str) else convert_id(value, "ids") for value in list_values(ids)
    ]
    request = _messages.GetItemsRequest(
        ids=[value if isinstance(value, str) else str(value) for value in id_list],
        space=space,
        omit_vectors=omit_vectors,
        version=version,
        alias=alias,
    )
    session._set_bounds(request, min_log_position, max_staleness_ms, timeout_s)
    response = yield from session._routers.call_routers(
        SERVICE + "GetItems", request.SerializeToString(), get_call_timeout_s(request)
    )
    answer = _messages.parse_items(id_list, response.payload)
    session.observe_epoch(answer.epoch)
    return answer


def get_epoch(session: SearchSession) -> Operation[EpochInfo]:
    """Returns the epoch, which is at least min_epoch, and the active, next and previous version."""
    return (yield from session._fetch_epoch_info(session._timeout_s))
