import asyncio

from starlette.exceptions import HTTPException

from hushgrid.console.replies import LongResponse, Slots


def test_a_slot_is_held_while_sending_and_free_before_the_client_sees_the_end() -> None:
    slots, free = Slots(1, "exports"), []

    async def chunks():
        yield b"a"

    async def send(_message) -> None:
        try:
            with slots.take():
                free.append(True)
        except HTTPException:
            free.append(False)

    asyncio.run(LongResponse(chunks(), "text/csv", slots)({"type": "http"}, asyncio.Event().wait, send))
    assert free == [False, False, True]
