"""A write that returns has added each row once. One that does not leaves a marker, which stops later appends.

Nothing here removes a file of an output. So a write that is wrongly taken for dead costs an error, and never a row.
"""

from __future__ import annotations

import contextlib
import itertools
import posixpath
import threading
import time
import uuid
from collections.abc import Callable, Collection, Iterable
from typing import Any

from treadle._output import markers, permits
from treadle._output.attempt import Staged
from treadle._output.files import StagedRemoval
from treadle._output.folder import SKIPPED_PREFIX, Folder
from treadle._output.markers import Entry, Left, Marker, State
from treadle._output.uploads import StagedUpload
from treadle.exceptions import RayError, UnfinishedWriteError

_PULSE_S = 1.0
# A marker that has had no pulse for this long is an ended write's.
_SILENCE_S = 20.0
_LOOK_EVERY_S = 0.2
_FILES_IN_A_MESSAGE = 100


def _here(step: Callable[..., Any], *arguments: Any) -> Any:
    return step(*arguments)


class Marking:
    """One write's marker in one folder, and its dealings with the others there. Use it in a `with` statement.

    `at` takes a step in a process that sees the folder.
    """

    def __init__(self, folder: Folder, at: Callable[..., Any] = _here) -> None:
        self._folder, self._at = folder, at
        self.marker: Marker | None = None
        self._extensions = 0
        self._pulsing = contextlib.ExitStack()
        self._entered: set[Entry] = set()
        self._is_table = False
        self._checkpoint: str | None = None
        self._to_enter: list[Entry] = []
        self._to_append: dict[str, str] = {}
        # These are the markers whose files this write replaces, by their names or with the whole folder.
        self._replaced: set[Marker] = set()
        self._overwritten: set[Marker] = set()

    def __enter__(self) -> Marking:
        return self

    def __exit__(self, error_type: object, *_error: object) -> None:
        try:
            if error_type is None:
                self.finish()
        finally:
            with contextlib.suppress(OSError, RayError):
                self._give_up()

    def will_add(self, replaces: Callable[[str], bool] = lambda _: False, *, is_lasting: bool = False) -> None:
        """Raises if the folder has a file of an unfinished write, unless this write `replaces` it."""
        self._clear_way(_adds_files, replaces)
        self._is_table = True
        self._to_enter += [Entry("lasting")] if is_lasting else []

    def will_resume(self, checkpoint: str) -> None:
        """Like `will_add`, but an unfinished write under this checkpoint is only stopped, since that repairs it."""
        self._checkpoint = checkpoint
        self.will_add(is_lasting=True)

    def will_append(self, targets: Collection[str]) -> None:
        """Raises if an unfinished write has appended to one of these files."""
        names = {self._name_of(target): target for target in self._at(markers.without_streams, self._folder, targets)}
        if not names:
            return
        self._to_append |= names
        self._clear_way(self._appends_to_ours)

    def will_skip_sealed_rows(self) -> None:
        """Raises if an unfinished write may have sealed rows in a checkpoint, so that no overwrite removes those."""
        self._clear_way(lambda entries: Entry("seal") in entries)

    def overwrite(self) -> None:
        """Stops every other write. Their markers go when this one has finished, and so has removed their files."""
        self._is_table = True
        self.enter(Entry("overwrite"))  # Of two such writes, at least one then finds the other.
        self._overwritten.update(self.stop_others())

    def stop_others(self) -> list[Marker]:
        """Raises if one cannot be stopped, since it could add a file after this write has removed the older ones."""
        others = self._others()
        states: list[State | None] = [self._at(markers.state_of, other) for other in others]
        direct = [it for it, state in zip(others, states, strict=True) if state and Entry("direct") in state.entries]
        ended = self._await_ends(lambda entries: Entry("direct") in entries) if direct else []
        if (alive := {*direct} - {*ended}) and alive.intersection(self._others()):
            raise UnfinishedWriteError(
                f"Another write to {self._folder.path} is under way, and cannot be stopped. Overwrite the output when "
                "that has ended."
            )
        for other in others:
            self._at(markers.void, other)
        if not self._folder.is_local or direct:
            _refuse([left for other in others if "unfenced" in (left := self._at(markers.left_by, other)).kinds])
        return others

    def declare(self, files: Iterable[Staged]) -> None:
        """Call this before any of the files is committed."""
        self.enter(
            *(
                Entry("file", self._name_of(file.target), file.id if isinstance(file, StagedUpload) else "")
                for file in files
                if self._is_table and not isinstance(file, StagedRemoval)
            )
        )

    def enter(self, *entries: Entry) -> None:
        """The first entries make the marker."""
        if self._to_append:  # Others may have appended since this write's query began.
            self._clear_way(self._appends_to_ours)
            for name, target in self._to_append.items():
                self._to_enter.append(Entry("append", name, str(self._at(markers.size_of, self._folder, target))))
            self._to_append.clear()
        if not (new := [entry for entry in (*self._to_enter, *entries) if entry not in self._entered]):
            return
        if self.marker is None:
            self._begin(new)
        else:
            self._extensions += not self._folder.is_local
            self._at(markers.extend, self.marker, new, self._extensions)
        self._entered.update(new)
        self._to_enter.clear()
        if Entry("direct") in new:  # Only their times tell its files from those of a write that has just returned.
            time.sleep(self._at(markers.tick_of, self.marker))
        self.check()

    def check(self) -> None:
        if self.marker:
            self._at(markers.check, self.marker)

    def finish(self) -> None:
        """Removes the marker. Further entries would make another."""
        self.check()
        ours = {entry.name for entry in self._entered if entry.kind == "file"}
        self._refuse_files_of(self._replaced - self._overwritten, lambda path: self._name_of(path) in ours)
        self._pulsing.close()
        self._remove(self._replaced | self._overwritten)
        if self.marker:
            self._at(markers.remove, self.marker, self._extensions)
        self.marker, self._extensions = None, 0
        for done in self._entered, self._replaced, self._overwritten:
            done.clear()

    def _begin(self, entries: list[Entry]) -> None:
        self.marker = marker = Marker(
            self._folder, posixpath.join(self._folder.path, SKIPPED_PREFIX + uuid.uuid4().hex)
        )
        if not (self._folder.is_local and self._place(marker, entries)):
            self._at(markers.create, marker, entries)
        has_ended = threading.Event()

        def pulse() -> None:
            for number in itertools.takewhile(lambda _: not has_ended.wait(_PULSE_S), itertools.count()):
                with contextlib.suppress(Exception):  # A pulse that fails can cost only an error.
                    self._at(markers.pulse, marker, number)

        (thread := threading.Thread(target=pulse, name="treadle-marker", daemon=True)).start()
        self._pulsing.callback(thread.join)
        self._pulsing.callback(has_ended.set)

    def _place(self, marker: Marker, entries: list[Entry]) -> bool:
        """Without a permit, a late repeat of this step would mark a write that had finished."""
        self._at(permits.grant, granted := permits.for_targets([marker.path]))
        try:
            return bool(self._at(markers.place, marker, entries, *granted.values()))
        finally:
            self._at(permits.revoke, [*granted.values()])

    def _give_up(self) -> None:
        """Spares later writes the wait, and leaves no marker if the write has left nothing else."""
        self._pulsing.close()
        if self.marker:
            self._at(markers.void, self.marker)
            left: Left = self._at(markers.left_by, self.marker)
            if self._folder.is_local and Entry("tasks") not in self._entered:
                left.kinds.discard("unfenced")  # This process has stopped writing, and made no request.
            if not _stops(left):
                self._at(markers.remove, self.marker, self._extensions)

    def _appends_to_ours(self, entries: list[Entry]) -> bool:
        return any(entry.kind == "append" and entry.name in self._to_append for entry in entries)

    def _others(self) -> list[Marker]:
        return [it for it in self._at(markers.found_in, self._folder) if not self.marker or it.path != self.marker.path]

    def _clear_way(
        self, concerns: Callable[[list[Entry]], bool], replaces: Callable[[str], bool] = lambda _: False
    ) -> None:
        ended = self._await_ends(concerns)
        # A write that was only silent must not succeed once an error has listed its files for deletion.
        for other in ended:
            self._at(markers.void, other)
        found = self._refuse_files_of(ended, replaces)
        self._replaced.update(other for other, left in zip(ended, found, strict=True) if left.files)
        self._remove({*ended} - self._replaced)

    def _remove(self, others: Collection[Marker]) -> None:
        for other in others:
            self._at(markers.remove, other)
        if others:
            self._others()  # This removes the rest of their signs.

    def _await_ends(self, concerns: Callable[[list[Entry]], bool]) -> list[Marker]:
        """Waits for the commits that are under way, and returns the markers of those that have not finished."""
        ended, pulses = list[Marker](), dict[Marker, tuple[object, float]]()

        def is_settled(other: Marker) -> bool:
            asked = time.monotonic()
            state: State | None = self._at(markers.state_of, other)
            if state is None or not concerns(state.entries):
                return True
            pulse, since = pulses.setdefault(other, (state.pulse, time.monotonic()))
            if state.is_void or (pulse == state.pulse and asked - since > _SILENCE_S):
                ended.append(other)
                return True
            if pulse == state.pulse:
                return False
            pulses[other] = state.pulse, time.monotonic()
            return Entry("lasting") in state.entries or Entry("unreadable") in state.entries

        waiting = self._others()
        while waiting := list(itertools.filterfalse(is_settled, waiting)):
            time.sleep(_LOOK_EVERY_S)
        return ended

    def _refuse_files_of(self, others: Iterable[Marker], replaces: Callable[[str], bool]) -> list[Left]:
        found: list[Left] = [self._at(markers.left_by, other) for other in others]
        resumed = [it for it in found if self._checkpoint and it.checkpoint == self._checkpoint]
        _refuse([it for it in found if _stops(it, (lambda _: True) if it in resumed else replaces)])
        return found

    def _name_of(self, target: str) -> str:
        strip = self._folder.fs._strip_protocol
        return str(posixpath.relpath(f"/{strip(target)}", f"/{strip(self._folder.path)}"))


def _refuse(stopping: list[Left]) -> None:
    if stopping:
        error = UnfinishedWriteError("\n".join(map(_describe, stopping)))
        error.markers = [left.marker for left in stopping]
        error.files = sorted({path for left in stopping for path in (*left.files, *left.former_sizes)})
        raise error


def _adds_files(entries: list[Entry]) -> bool:
    return not entries or any(entry.kind != "append" for entry in entries)


def _stops(left: Left, replaces: Callable[[str], bool] = lambda _: False) -> bool:
    has_unlisted = left.kinds & {"seal", "unreadable", "unfenced"}
    return bool(left.former_sizes or has_unlisted or not all(map(replaces, left.files)))


def _describe(left: Left) -> str:
    if {"seal", "overwrite"} <= left.kinds:
        advice = "A rerun would skip the rows in its checkpoint. Empty that, delete the marker, and overwrite again."
    elif "seal" in left.kinds:
        advice = (
            "Its checkpoint may lack rows that it has written, and a rerun would write those again. Start afresh with "
            "an empty output and an empty checkpoint. Or delete only the marker, write again, and drop repeated keys."
        )
    elif "unreadable" in left.kinds:
        advice = "Only its user can read the marker. Have that user write again, or overwrite the output."
    elif "unfenced" in left.kinds and not left.former_sizes:
        advice = (
            "It could not be staged, so a late request or a cut-off task of it may still add a file. Write to another "
        )
        advice += "folder. Or, once its job has ended and no node is out of reach, "
        if left.checkpoint:
            advice += "delete only the marker and write again under the same checkpoint."
        elif left.kinds & {"untimed", "overwrite"}:
            advice += "delete the marker and overwrite the output."
        else:
            advice += "delete these files, any that it has added since, and the marker. Then write again."
    elif left.checkpoint:
        advice = f"Write again under its checkpoint, {left.checkpoint}. Or delete that, and these files."
    elif left.former_sizes:
        advice = (
            "Cut each of these files back to its former size, unless it has been replaced or added to since. Then "
            "delete the marker, and write again."
        )
    elif "overwrite" in left.kinds:
        advice = "It was replacing older files, and may have removed some. Run that overwrite again."
    else:
        advice = "Overwrite the output, or delete these files and write again. To keep them, delete only the marker."
    if "direct" in left.kinds and left.files:
        advice += (
            " These are all the files that have changed since it began, so spare any of a write that ran beside it."
        )
    lines = [*left.files, *(f"{path}, which had {size} bytes" for path, size in left.former_sizes.items())]
    if (more := len(lines) - _FILES_IN_A_MESSAGE) > 0:
        lines[_FILES_IN_A_MESSAGE:] = [f"and {more} more, which are in this error's `files`"]
    head = f"An earlier write did not finish, so rows could be doubled. Its marker is {left.marker}. {advice}"
    return "\n  ".join([head, *lines])
