import contextlib

import pytest

import storylog
from support.waiting import wait_until


def test_first_supplied_timestamp_widens_the_default_window(story):
    stamp = story.append("stamped").timestamp
    assert story.replay(stamp, stamp + 1, wait=0).complete
    with pytest.raises(storylog.OutsideAcceptanceWindowError):
        story.append("refused", timestamp=stamp)

    def append_before_a_stamp():
        timestamp = story.append("stamped").timestamp - 1
        with contextlib.suppress(storylog.OutsideAcceptanceWindowError):
            return story.append("supplied", timestamp=timestamp).timestamp == timestamp

    wait_until(append_before_a_stamp)
    assert [event.payload for event in story.replay().events][-2:] == [b"supplied", b"stamped"]
