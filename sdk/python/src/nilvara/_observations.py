"""What a client has learnt from the responses of one node."""

import math
import time

from ._encoding import Json


class Observations:
    """All times are those of `time.monotonic()`."""

    def __init__(self) -> None:
        self.final_height = 0
        # The lowest withdrawn height, or 0 until a status has stated it. None unless the node has halted.
        self.conflict_height: int | None = None
        self._halt_time = -math.inf
        # Of the last response of the node itself, as opposed to one of its proxy.
        self.response_time = -math.inf
        # A probe is a status request whose only purpose is to learn of a halt.
        self.probe_time = self.next_probe_time = self.first_probe_deadline = -math.inf
        # Of the last status or look-up, which would have shown a halt.
        self.answer_time = -math.inf

    def record_answer(self, start_time: float, answer: Json) -> None:
        """Records the answer to a request that was sent at `start_time`. An earlier request cannot end a halt."""
        if "withheld_reason" not in answer:
            return
        self.answer_time = time.monotonic()
        self.final_height = max(self.final_height, answer.get("checked_height") or answer.get("final_height") or 0)
        if answer["withheld_reason"] == "halted":
            self.record_halt(answer.get("conflict_height"))
        # A restarted node states its halt only once it has caught up.
        elif answer["withheld_reason"] != "syncing" and self._halt_time <= start_time:
            self.conflict_height = None

    def record_halt(self, conflict_height: int | None = None) -> None:
        self._halt_time, self.conflict_height = time.monotonic(), conflict_height or self.conflict_height or 0
