"""Runs programs that exit, fork or are interrupted while they use the client."""

import os
import signal
import subprocess
import sys
import textwrap
from pathlib import Path

import pytest

import storylog

PREAMBLE = """
import multiprocessing, os, sys, threading
import storylog
client = storylog.connect()
story = client.story(sys.argv[1])
story.append("first")
"""


@pytest.fixture
def start_program():
    processes = []

    def start_process(cluster, story_path, source):
        environment = {"STORYLOG_ENDPOINT": cluster.endpoint, "PYTHONPATH": str(Path(storylog.__file__).parents[1])}
        command = [sys.executable, "-u", "-c", PREAMBLE + textwrap.dedent(source), story_path]
        pipes = dict.fromkeys(("stdin", "stdout", "stderr"), subprocess.PIPE)
        processes.append(subprocess.Popen(command, env=os.environ | environment, text=True, **pipes))
        return processes[-1]

    yield start_process
    for process in processes:
        process.kill()
        process.wait()


@pytest.fixture
def run_program(start_program, shared_cluster, story):
    """A function that runs a program, which must succeed, and returns its standard error."""

    def run_process(source):
        process = start_program(shared_cluster, story.path, source)
        _, error_output = process.communicate(timeout=60)
        assert process.returncode == 0, error_output
        return error_output

    return run_process


def test_exit_flushes_buffered_events_and_prints_failures(run_program, story):
    error_output = run_program("""
        writer = story.writer()
        for index in range(10_000):
            writer.append(index)
        writer.append("late", timestamp=1)
    """)
    assert "OUTSIDE_ACCEPTANCE_WINDOW" in error_output
    assert len(story.replay().events) == 10_001


def test_exit_succeeds_while_daemon_threads_use_the_client(run_program):
    run_program("""
        def append_forever():
            while True:
                try:
                    story.append("")
                except storylog.UnavailableError:
                    pass
        threading.Thread(target=append_forever, daemon=True).start()
        threading.Thread(target=list, args=[story.follow()], daemon=True).start()
    """)


def test_forked_child_must_connect_again_and_flushes_at_exit(run_program, story):
    error_output = run_program("""
        def run_child():
            global child_writer
            for call in (story.replay, writer.flush, lambda: writer.append(""), lambda: story.append("")):
                try:
                    call()
                except storylog.UnavailableError as error:
                    print(error, file=sys.stderr)
            client.close()
            child_writer = storylog.connect().story(story.path).writer()
            child_writer.append("child")

        writer = story.writer()
        writer.append("buffered before the fork")
        child = multiprocessing.get_context("fork").Process(target=run_child)
        child.start()
        child.join()
        story.append("parent")
        sys.exit(child.exitcode)
    """)
    assert error_output.count("created before fork") == 4
    payloads = sorted(event.payload for event in story.replay().events)
    assert payloads == [b"buffered before the fork", b"child", b"first", b"parent"]


def test_interrupt_ends_a_blocked_flush_and_reports_the_events(cluster, signal_keepers, start_program):
    source = """
        with client, story.writer() as writer:
            input("connected\\n")
            writer.append("unconfirmed")
            # Python discards a KeyboardInterrupt that is raised while it finalizes an unreferenced thread.
            timer = threading.Timer(0.1, print, ["the GIL is released"])
            timer.start()
            writer.flush()
    """
    process = start_program(cluster, "chronicle/story", source)
    assert process.stdout.readline() == "connected\n"
    signal_keepers(signal.SIGSTOP)
    print(file=process.stdin, flush=True)
    assert process.stdout.readline() == "the GIL is released\n"
    process.send_signal(signal.SIGINT)
    _, error_output = process.communicate(timeout=60)  # The writer's own timeout is 120 s.
    assert process.returncode == -signal.SIGINT
    assert "OUTCOME_UNKNOWN" in error_output


def test_a_child_that_changes_the_start_method_flushes(run_program, story):
    run_program("""
        def run_trial():
            global writer
            multiprocessing.set_start_method("spawn", force=True)
            writer = storylog.connect().story(sys.argv[1]).writer()
            for index in range(1000):
                writer.append(index, kind="step")

        child = multiprocessing.get_context("fork").Process(target=run_trial)
        child.start()
        child.join()
    """)
    assert len(story.replay(kinds="step", wait=60).events) == 1000


def test_a_child_with_the_process_id_of_its_parent_exits(run_program, story):
    if subprocess.run(["unshare", "--pid", "true"], check=False).returncode != 0:
        pytest.skip("this user cannot create a PID namespace")
    run_program("""
        import ctypes, logging

        def run_as_first_process():
            assert ctypes.CDLL(None).unshare(0x20000000) == 0  # CLONE_NEWPID
            if child_id := os.fork():
                os._exit(os.waitstatus_to_exitcode(os.waitpid(child_id, 0)[1]))
            assert ctypes.CDLL(None).prctl(1, 9) == 0  # Ends with its parent.

        run_as_first_process()
        handler = storylog.LoggingHandler(storylog.connect().story(sys.argv[1]))
        logging.getLogger().addHandler(handler)
        logging.error("parent")
        handler.flush()
        run_as_first_process()
        logging.error("child")
    """)
    assert [event.json()["message"] for event in story.replay(kinds="log", wait=60).events] == ["parent", "child"]


@pytest.mark.skipif(sys.version_info < (3, 11), reason="asyncio.run handles SIGINT from Python 3.11 on")
def test_sigint_is_recognized_beside_another_cancellation(run_program):
    run_program("""
        import asyncio, contextlib, signal

        async def wait_for_interrupt():
            async with storylog.aio.connect() as client:
                task = asyncio.current_task()
                asyncio.get_running_loop().call_soon(lambda: [task.cancel(), signal.raise_signal(signal.SIGINT)])
                try:
                    await asyncio.Event().wait()
                except asyncio.CancelledError as error:
                    assert client._dispatcher.is_interrupt(error)

        signal.signal(signal.SIGINT, signal.default_int_handler)
        asyncio.run(wait_for_interrupt())
    """)


def test_an_earlier_ctrl_c_does_not_shorten_the_flush_of_an_interactive_interpreter():
    lines = """
        import socket, storylog
        closed_socket = socket.socket(); closed_socket.bind(("127.0.0.1", 0))
        story = storylog.connect("127.0.0.1:%d" % closed_socket.getsockname()[1]).story("lab/run")
        raise KeyboardInterrupt
        future = story.writer(timeout=3).append(0)
    """
    environment = os.environ | {"PYTHONPATH": str(Path(storylog.__file__).parents[1])}
    command = [sys.executable, "-i"]
    process = subprocess.run(command, input=textwrap.dedent(lines), env=environment, text=True, capture_output=True)
    assert "the append timed out" in process.stderr
