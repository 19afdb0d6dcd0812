"""Makes a story drop operation ids."""

import contextlib

import storylog
from support.waiting import wait_until


def drop_operation_ids(client, path):
    """Raises the story's id floor above all its events, and leaves it with a retention of an hour."""
    story = client.story(path)
    story.append("first", operation_id="probe", timeout=60)
    client.admin().set_retention(path, 1)

    def reuse_id():
        with contextlib.suppress(storylog.OperationIdConflictError):
            return story.append("second", operation_id="probe", timeout=60)

    wait_until(reuse_id)
    client.admin().set_retention(path, 3600)
