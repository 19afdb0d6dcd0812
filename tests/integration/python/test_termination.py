"""Runs programs whose writers still have buffered events when the process ends."""

import importlib.util
import os
import re
import select
import signal
import subprocess
import sys
import textwrap
from pathlib import Path

import pytest

import storylog

START_METHODS = ["fork", "forkserver", "spawn"]
# The client prints it if a flush gets no acknowledgement for 750 ms, which depends on the machine's load.
WAIT_NOTICE = re.compile(
    r'^storylog: waiting up to \d+ s for the cluster to acknowledge \d+ events of story "[^"\n]+"; with a spool '
    r"\(STORYLOG_SPOOL_DIRECTORY\), a writer does not wait for an outage to end\n",
    re.MULTILINE,
)
PREAMBLE = """
import atexit, multiprocessing, os, signal, sys, threading, time

def open_writer(**options):
    import storylog
    global writer
    writer = storylog.connect(**options).story(os.environ["STORY"]).writer()

def log_events(_=None):
    for index in range(100):
        writer.append(index)
"""


@pytest.fixture
def start_script(tmp_path, shared_cluster, story):
    processes = []

    def start_process(source, cluster=shared_cluster):
        path = tmp_path / "script.py"
        path.write_text(PREAMBLE + textwrap.dedent(source))
        environment = os.environ | {
            "STORYLOG_ENDPOINT": cluster.endpoint,
            "STORY": story.path,
            "PYTHONPATH": str(Path(storylog.__file__).parents[1]),
        }
        pipes = dict.fromkeys(("stdin", "stdout", "stderr"), subprocess.PIPE)
        processes.append(subprocess.Popen([sys.executable, "-u", path], env=environment, text=True, **pipes))
        return processes[-1]

    yield start_process
    for process in processes:
        process.kill()
        process.wait()


@pytest.fixture
def count_stored_events(start_script, story):
    """A function that runs a script, which may print only WAIT_NOTICE, and returns the story's event count."""

    def run_script(source, expected_status=0):
        story.append("", kind="setup")
        process = start_script(source)
        output, error_output = process.communicate(timeout=60)
        assert (output, WAIT_NOTICE.sub("", error_output), process.returncode) == ("", "", expected_status)
        return len(story.replay().events) - 1

    return run_script


@pytest.mark.parametrize("start_method", START_METHODS)
def test_terminated_pool_flushes_its_workers(count_stored_events, start_method):
    source = f"""
        if __name__ == "__main__":
            with multiprocessing.get_context({start_method!r}).Pool(4, open_writer) as pool:
                pool.map(log_events, range(20))
    """
    assert count_stored_events(source) == 2000


@pytest.mark.parametrize("start_method", START_METHODS)
def test_child_flushes_after_its_threads_have_ended(count_stored_events, start_method):
    source = f"""
        def log_after_main_thread():
            threading.main_thread().join()
            log_events()

        def run_child():
            open_writer()
            threading.Thread(target=log_after_main_thread).start()

        if __name__ == "__main__":
            multiprocessing.get_context({start_method!r}).Process(target=run_child).start()
    """
    assert count_stored_events(source) == 100


@pytest.mark.parametrize("start_method", START_METHODS)
@pytest.mark.parametrize("first_step", ["import storylog", "pass"])
def test_child_flushes_a_thread_that_connects_after_its_target(count_stored_events, start_method, first_step):
    source = f"""
        def connect_after_main_thread():
            threading.main_thread().join()
            open_writer()
            log_events()

        def run_child():
            {first_step}
            threading.Thread(target=connect_after_main_thread).start()

        if __name__ == "__main__":
            multiprocessing.get_context({start_method!r}).Process(target=run_child).start()
    """
    assert count_stored_events(source) == 100


@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGINT])
def test_signal_during_finalization_flushes_despite_a_python_handler(count_stored_events, signal_number):
    source = f"""
        class Run:
            def __del__(self, raise_signal=signal.raise_signal):
                for index in range(100):
                    self.writer.append(b"")
                raise_signal({signal_number})

        signal.signal(signal.SIGTERM, lambda *_: sys.exit())
        atexit.register(lambda: callable(signal.getsignal({signal_number})) or print("the handler is gone"))
        open_writer()
        writer.append("").result()
        run = Run()
        run.writer = writer
    """
    assert count_stored_events(source, -signal_number) == 101


@pytest.mark.parametrize("last_step", ["await asyncio.Future()", "pass"], ids=["running", "closing"])
@pytest.mark.parametrize("entry_point", ["run_writer", "run_writer_task"])
def test_interrupt_bounds_the_flush_of_an_asyncio_client(cluster, signal_keepers, start_script, entry_point, last_step):
    source = f"""
        import asyncio, storylog

        async def run_writer():
            async with storylog.aio.connect() as client:
                writer = client.story("lab/run").writer()
                await (await writer.append(""))
                input("connected\\n")
                await writer.append("")
                # Sets a wakeup descriptor. Without one, Python misses a signal that just precedes the loop's poll.
                asyncio.get_running_loop().add_signal_handler(signal.SIGUSR1, print)
                asyncio.get_running_loop().call_soon(print, "buffered")
                {last_step}

        async def run_writer_task():
            await asyncio.wait([asyncio.create_task(run_writer())])

        asyncio.run({entry_point}())
    """
    process = start_script(source, cluster)
    assert process.stdout.readline() == "connected\n"
    signal_keepers(signal.SIGSTOP)
    print(file=process.stdin, flush=True)
    assert process.stdout.readline() == "buffered\n"
    process.send_signal(signal.SIGINT)
    assert process.wait(60) == -signal.SIGINT  # The writer's own timeout is 120 s.
    assert "a buffered append failed" in process.stderr.read()


@pytest.mark.parametrize(("module", "prefix"), [("storylog", ""), ("storylog.aio", "await ")])
def test_interrupt_bounds_a_close_in_a_finally_block(cluster, signal_keepers, start_script, module, prefix):
    source = f"""
        import asyncio, storylog

        async def run_writer():
            client = {prefix}{module}.connect()
            try:
                writer = client.story("lab/run").writer()
                input("connected\\n")
                {prefix}writer.append("")
                raise KeyboardInterrupt
            finally:
                {prefix}client.close()

        try:
            asyncio.run(run_writer())
        except storylog.StorylogError as error:
            print(len(error.failed_events))
    """
    process = start_script(source, cluster)
    assert process.stdout.readline() == "connected\n"
    signal_keepers(signal.SIGSTOP)
    print(file=process.stdin, flush=True)
    assert process.wait(60) == 0  # The writer's own timeout is 120 s.
    assert process.stdout.read() == "1\n"


@pytest.mark.parametrize(("module", "prefix"), [("storylog", ""), ("storylog.aio", "await ")])
@pytest.mark.parametrize("handler", ["raise", "sys.exit(130)"])
@pytest.mark.parametrize("handle", ["writer", "client"])
def test_interrupt_bounds_every_close(cluster, signal_keepers, start_script, module, prefix, handler, handle):
    source = f"""
        import asyncio, sys, time, storylog

        async def run_writer():
            client = {prefix}{module}.connect()
            writer = client.story("lab/run").writer()
            input("connected\\n")
            {prefix}writer.append("")
            try:
                raise KeyboardInterrupt
            except KeyboardInterrupt:
                {handler}
            finally:
                start_time = time.monotonic()
                try:
                    {prefix}{handle}.close()
                finally:
                    print(time.monotonic() - start_time)

        asyncio.run(run_writer())
    """
    process = start_script(source, cluster)
    assert process.stdout.readline() == "connected\n"
    signal_keepers(signal.SIGSTOP)
    print(file=process.stdin, flush=True)
    assert process.wait(60) == 1  # The writer's own timeout is 120 s.
    assert float(process.stdout.readline()) < 5
    assert "storylog.errors." in process.stderr.read()


@pytest.mark.parametrize("exception", ["KeyboardInterrupt", "SystemExit"])
def test_a_program_that_continues_after_a_close_loses_no_event(cluster, signal_keepers, start_script, exception):
    source = f"""
        import threading, storylog

        writer = storylog.connect().story("lab/run").writer()
        input("connected\\n")
        future = writer.append("")
        timer = threading.Timer(3, print, ["waiting"])
        try:
            try:
                raise {exception}
            except SystemExit:
                timer.start()
                writer.close()
                assert future.done()
            except KeyboardInterrupt:
                writer.close()
        except storylog.OutcomeUnknownError:
            print("unknown")
        future.result()
    """
    process = start_script(source, cluster)
    assert process.stdout.readline() == "connected\n"
    signal_keepers(signal.SIGSTOP)
    print(file=process.stdin, flush=True)
    assert process.stdout.readline() == ("waiting\n" if exception == "SystemExit" else "unknown\n")
    signal_keepers(signal.SIGCONT)
    assert process.wait(120) == 0, process.stderr.read()


requires_runner = pytest.mark.skipif(sys.version_info < (3, 11), reason="asyncio.run does not handle SIGINT")


@requires_runner
@pytest.mark.parametrize(
    ("handler", "last_statement"),
    [
        ("pass", "sys.exit(0)"),
        ("pass", "raise KeyError"),
        ("pass", "raise TimeoutError from cancellation"),
        ("task.uncancel()", "raise"),
        ("client = await storylog.aio.connect()", "raise"),
        ("pass", "raise"),
        ("pass", "task.cancel(); await asyncio.sleep(0)"),
    ],
)
def test_handled_interrupt_shortens_no_later_close(cluster, signal_keepers, start_script, handler, last_statement):
    source = f"""
        import asyncio, signal, sys, storylog

        async def run_writer():
            client = await storylog.aio.connect()
            task = asyncio.current_task()
            try:
                signal.raise_signal(signal.SIGINT)
                await asyncio.Event().wait()
            except asyncio.CancelledError:
                {handler}
            async with client:
                writer = client.story("lab/run").writer()
                input("connected\\n")
                await writer.append("")
                asyncio.get_running_loop().call_later(3, print, "waiting")
                try:
                    raise asyncio.CancelledError
                except asyncio.CancelledError as cancellation:
                    {last_statement}

        asyncio.run(run_writer())
    """
    process = start_script(source, cluster)
    assert process.stdout.readline() == "connected\n"
    signal_keepers(signal.SIGSTOP)
    print(file=process.stdin, flush=True)
    assert process.stdout.readline() == "waiting\n"
    signal_keepers(signal.SIGCONT)
    process.wait(120)
    with storylog.connect(cluster.endpoint) as client:
        assert len(client.story("lab/run").replay(wait=60, timeout=60).events) == 1


@requires_runner
@pytest.mark.parametrize("handler", ["raise", "sys.exit(130)"])
def test_sigint_bounds_the_close_of_an_asyncio_writer(cluster, signal_keepers, start_script, handler):
    source = f"""
        import asyncio, signal, sys, storylog

        async def run_writer():
            client = await storylog.aio.connect()
            writer = client.story("lab/run").writer()
            input("connected\\n")
            await writer.append("")
            try:
                signal.raise_signal(signal.SIGINT)
                await asyncio.Event().wait()
            except asyncio.CancelledError:
                asyncio.get_running_loop().call_later(20, print, "waiting")
                {handler}
            finally:
                await writer.close()
                await client.close()

        asyncio.run(run_writer())
    """
    process = start_script(source, cluster)
    assert process.stdout.readline() == "connected\n"
    signal_keepers(signal.SIGSTOP)
    print(file=process.stdin, flush=True)
    assert select.select([process.stdout], [], [], 90)[0]  # The writer's own timeout is 120 s.
    assert process.stdout.readline() == ""
    assert process.wait(60) != 0
    assert "a buffered append failed" in process.stderr.read()


@requires_runner
@pytest.mark.parametrize(
    ("supervisor", "is_interrupted"),
    [
        ("run_task_group", True),
        ("run_nested_task_group", True),
        ("run_with_timeout", True),
        ("cancel_without_waiting", True),
        ("cancel_after_handling", False),
    ],
)
def test_close_in_another_task_is_bounded_only_while_sigint_propagates(
    cluster, signal_keepers, start_script, supervisor, is_interrupted
):
    source = f"""
        import asyncio, contextlib, signal, storylog

        async def run_writer():
            async with storylog.aio.connect() as client:
                writer = client.story("lab/run").writer()
                input("connected\\n")
                await writer.append("")
                asyncio.get_running_loop().call_later({20 if is_interrupted else 3}, print, "waiting")
                asyncio.get_running_loop().call_soon(signal.raise_signal, signal.SIGINT)
                await asyncio.Event().wait()

        async def run_task_group():
            async with asyncio.TaskGroup() as group:
                group.create_task(run_writer())
                await asyncio.Event().wait()

        async def run_nested_task_group():
            await asyncio.gather(run_task_group())

        async def run_with_timeout():
            await asyncio.wait_for(run_writer(), 300)

        async def cancel_without_waiting():
            task = asyncio.create_task(run_writer())
            try:
                await asyncio.Event().wait()
            finally:
                task.cancel()

        async def cancel_after_handling():
            task = asyncio.create_task(run_writer())
            with contextlib.suppress(asyncio.CancelledError):
                await asyncio.Event().wait()
            task.cancel()
            await asyncio.wait([task])

        asyncio.run({supervisor}())
    """
    process = start_script(source, cluster)
    assert process.stdout.readline() == "connected\n"
    signal_keepers(signal.SIGSTOP)
    print(file=process.stdin, flush=True)
    assert process.stdout.readline() == ("" if is_interrupted else "waiting\n")
    signal_keepers(signal.SIGCONT)
    assert process.wait(120) == (-signal.SIGINT if is_interrupted else 0)
    assert ("a buffered append failed" in process.stderr.read()) == is_interrupted


@requires_runner
def test_sigint_is_recognized_in_a_later_run_of_a_runner(cluster, signal_keepers, start_script):
    source = """
        import asyncio, signal, storylog

        async def connect():
            return await storylog.aio.connect()

        async def run_writer(client):
            async with client:
                input("connected\\n")
                await client.story("lab/run").writer().append("")
                signal.raise_signal(signal.SIGINT)
                await asyncio.Event().wait()

        with asyncio.Runner() as runner:
            client = runner.run(connect())
            assert signal.getsignal(signal.SIGINT) is signal.default_int_handler
            runner.run(run_writer(client))
    """
    process = start_script(source, cluster)
    assert process.stdout.readline() == "connected\n"
    signal_keepers(signal.SIGSTOP)
    print(file=process.stdin, flush=True)
    assert process.wait(60) == -signal.SIGINT  # The writer's own timeout is 120 s.
    assert "a buffered append failed" in process.stderr.read()


RUNNABLE_TASK_PROGRAM = """
import asyncio, storylog

async def run_writer():
    async with storylog.aio.connect() as client:
        writer = client.story("lab/run").writer()
        await (await writer.append(""))
        input("connected\\n")
        await writer.append("")
        asyncio.get_running_loop().call_soon(print, "buffered")
        while True:
            await asyncio.sleep(0)

async def main():
    task = asyncio.create_task(run_writer())
    {setup}
    await asyncio.wait([task])

asyncio.run(main())
"""


@pytest.fixture
def interrupt_runnable_task(cluster, signal_keepers, start_script):
    """A function that interrupts a program with a buffered event in an outage, and returns its process."""

    def interrupt_program(setup):
        process = start_script(RUNNABLE_TASK_PROGRAM.format(setup=setup), cluster)
        assert process.stdout.readline() == "connected\n"
        signal_keepers(signal.SIGSTOP)
        print(file=process.stdin, flush=True)
        assert process.stdout.readline() == "buffered\n"
        process.send_signal(signal.SIGINT)
        return process

    return interrupt_program


def test_interrupt_bounds_the_flush_of_a_runnable_task(interrupt_runnable_task):
    # Python 3.10 otherwise raises KeyboardInterrupt anywhere in a busy event loop, which can drop the task's next step.
    handler = "signal.SIGINT, signal.default_int_handler, signal.SIGINT, None"
    setup = f"if sys.version_info < (3, 11): asyncio.get_running_loop().add_signal_handler({handler})"
    process = interrupt_runnable_task(setup)
    assert process.wait(60) == -signal.SIGINT  # The writer's own timeout is 120 s.
    assert "a buffered append failed" in process.stderr.read()


def test_cancellation_by_a_signal_handler_reports_its_wait(interrupt_runnable_task, signal_keepers, cluster):
    process = interrupt_runnable_task("asyncio.get_running_loop().add_signal_handler(signal.SIGINT, task.cancel)")
    notice = process.stderr.readline()
    assert WAIT_NOTICE.fullmatch(notice) and "acknowledge 1 events" in notice
    signal_keepers(signal.SIGCONT)
    assert process.wait(60) == 0
    with storylog.connect(cluster.endpoint) as client:
        assert len(client.story("lab/run").replay().events) == 2


def test_logging_handler_of_a_child_keeps_its_spool_directory(count_stored_events, tmp_path):
    source = f"""
        import logging, storylog, warnings
        warnings.filterwarnings("ignore", "This process .* is multi-threaded")

        def run_child():
            os.chdir("other")
            logging.warning("child")

        os.chdir({str(tmp_path)!r})
        os.mkdir("other")
        story = storylog.connect().story(os.environ["STORY"])
        logging.getLogger().addHandler(storylog.LoggingHandler(story, spool_directory="spool"))
        multiprocessing.get_context("fork").Process(target=run_child).start()
    """
    assert count_stored_events(source) == 1
    assert not list((tmp_path / "other").iterdir())


@pytest.mark.parametrize("start_method", ["forkserver", "spawn"])
def test_child_flushes_a_writer_that_an_import_opened(count_stored_events, start_method):
    source = f"""
        open_writer()
        if __name__ == "__main__":
            multiprocessing.set_forkserver_preload([])
            multiprocessing.get_context({start_method!r}).Process(target=log_events).start()
    """
    assert count_stored_events(source) == 100


def test_exit_handlers_and_finalizers_can_log(count_stored_events):
    source = """
        class Run:
            def __del__(self):
                self.writer.append("ended")

        atexit.register(log_events)
        open_writer()
        run = Run()
        run.writer = writer
    """
    assert count_stored_events(source) == 101


def test_daemon_thread_can_log_until_the_end(count_stored_events):
    source = """
        def log_forever():
            while True:
                writer.append("")
                time.sleep(0.001)

        atexit.register(time.sleep, 0.2)
        open_writer()
        log_events()
        threading.Thread(target=log_forever, daemon=True).start()
    """
    assert count_stored_events(source) >= 100


@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGHUP, signal.SIGINT])
def test_unhandled_signal_flushes_and_then_ends_the_process(count_stored_events, signal_number):
    source = f"""
        signal.signal({signal_number}, signal.SIG_DFL)
        thread = threading.Thread(target=open_writer)
        thread.start()
        thread.join()
        log_events()
        os.kill(os.getpid(), {signal_number})
        print("the program continued")
    """
    assert count_stored_events(source, -signal_number) == 100


def test_signal_flushes_while_native_code_holds_the_interpreter_lock(start_script, story):
    story.append("")
    process = start_script("""
        open_writer()
        log_events()
        print("buffered")
        sum(range(10**15))
    """)
    assert process.stdout.readline() == "buffered\n"
    process.terminate()
    assert process.wait(60) == -signal.SIGTERM
    assert len(story.replay().events) == 101


@pytest.mark.parametrize("steps", ["set_handler(); open_writer()", "open_writer(); set_handler()"])
def test_handler_of_the_program_is_kept(count_stored_events, steps):
    source = f"""
        def set_handler():
            assert signal.signal(signal.SIGTERM, lambda *_: log_events()) == signal.SIG_DFL

        {steps}
        signal.raise_signal(signal.SIGTERM)
        log_events()
    """
    assert count_stored_events(source) == 200


@pytest.mark.parametrize(
    "steps",
    [
        "signal.signal(signal.SIGTERM, signal.signal(signal.SIGTERM, print))",
        "loop = asyncio.new_event_loop(); loop.add_signal_handler(signal.SIGTERM, print); loop.close()",
    ],
)
def test_signal_flushes_after_the_program_has_removed_its_handler(count_stored_events, steps):
    source = f"""
        import asyncio
        open_writer()
        writer.append("").result()
        {steps}
        log_events()
        os.kill(os.getpid(), signal.SIGTERM)
    """
    assert count_stored_events(source, -signal.SIGTERM) == 101


def test_handler_can_restore_its_predecessor_and_raise_the_signal_again(count_stored_events):
    source = """
        def handle_signal(*_):
            log_events()
            signal.signal(signal.SIGTERM, previous_handler)
            signal.raise_signal(signal.SIGTERM)

        open_writer()
        writer.append("").result()
        previous_handler = signal.signal(signal.SIGTERM, handle_signal)
        signal.raise_signal(signal.SIGTERM)
    """
    assert count_stored_events(source, -signal.SIGTERM) == 101


def test_client_without_flush_on_signal_installs_no_handler_and_flushes_at_exit(count_stored_events):
    source = """
        def read_handled_signals():
            with open("/proc/self/status") as status:
                return [line for line in status if line.startswith("SigCgt")], sys.modules["_signal"].signal

        threading.Thread().start()  # The C library installs a handler for its first thread.
        expected_signals = read_handled_signals()
        open_writer(flush_on_signal=False)
        log_events()
        assert read_handled_signals() == expected_signals
    """
    assert count_stored_events(source) == 100


@pytest.mark.skipif(not importlib.util.find_spec("torch"), reason="PyTorch is not installed")
@pytest.mark.parametrize("start_method", START_METHODS)
def test_terminated_data_loader_worker_flushes(count_stored_events, start_method):
    source = f"""
        import torch.utils.data

        class Dataset(torch.utils.data.IterableDataset):
            def __init__(self, has_logged):
                self.has_logged = has_logged

            def __iter__(self):
                if __name__ == "__main__":
                    open_writer()
                log_events()
                self.has_logged.set()
                time.sleep(60)

        if __name__ == "__main__":
            context = multiprocessing.get_context({start_method!r})
            dataset = Dataset(context.Event())
            batches = iter(torch.utils.data.DataLoader(dataset, num_workers=1, multiprocessing_context=context))
            dataset.has_logged.wait()
            [worker] = multiprocessing.active_children()
            worker.terminate()
            worker.join()
            # PyTorch exits with status 0 only if the signal comes from the parent process.
            assert worker.exitcode == {-signal.SIGTERM if start_method == "forkserver" else 0}
        else:
            open_writer()
    """
    assert count_stored_events(source) == 100


@pytest.mark.parametrize("start_method", START_METHODS)
def test_child_flushes_if_a_signal_handler_interrupts_its_exit(count_stored_events, start_method):
    source = f"""
        import multiprocessing.util
        signal.signal(signal.SIGTERM, lambda *_: sys.exit())
        # In Python 3.14, finalizers run in an exit handler, whose SystemExit is reported.
        sys.unraisablehook = lambda report: report.exc_type is SystemExit or sys.__unraisablehook__(report)

        def run_child():
            open_writer()
            multiprocessing.util.Finalize(None, signal.raise_signal, [signal.SIGTERM], exitpriority=0)
            log_events()

        if __name__ == "__main__":
            multiprocessing.get_context({start_method!r}).Process(target=run_child).start()
    """
    assert count_stored_events(source) == 100


def test_forked_child_without_a_client_ends_on_a_signal(count_stored_events):
    source = """
        import warnings
        warnings.filterwarnings("ignore", "This process .* is multi-threaded")
        open_writer()
        if os.fork() == 0:
            signal.raise_signal(signal.SIGTERM)
            os._exit(0)
        assert os.waitstatus_to_exitcode(os.wait()[1]) == -signal.SIGTERM
        log_events()
    """
    assert count_stored_events(source) == 100


@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGINT])
def test_signal_bounds_the_flush_and_reports_failures(cluster, signal_keepers, start_script, signal_number):
    source = """
        open_writer()
        writer.append("").result()
        input("connected\\n")
        log_events()
        print("buffered")
        while True:
            time.sleep(0.01)
    """
    process = start_script(source, cluster)
    assert process.stdout.readline() == "connected\n"
    signal_keepers(signal.SIGSTOP)
    print(file=process.stdin, flush=True)
    assert process.stdout.readline() == "buffered\n"
    process.send_signal(signal_number)
    assert process.wait(60) == -signal_number  # The writer's own timeout is 120 s.
    assert "OUTCOME_UNKNOWN: 100 events failed" in process.stderr.read()


@pytest.mark.parametrize(
    ("last_step", "expected_status"),
    [("pass", 0), ("signal.raise_signal(signal.SIGTERM)", -signal.SIGTERM), ("writer.flush(); os._exit(0)", 0)],
)
def test_events_that_wait_for_a_tick_are_flushed_in_order(count_stored_events, story, last_step, expected_status):
    source = f"""
        open_writer()
        for index in range(4000):  # The rate makes the leader hold requests for its slots.
            future = writer.append(str(index).ljust(2**20 if index % 1000 == 500 else 100))
            if index % 300 == 0:
                future.result()
            if index % 4 == 0:
                time.sleep(0.002)
        {last_step}
    """
    assert count_stored_events(source, expected_status) == 4000
    assert [event.json() for event in story.replay().events[1:]] == list(range(4000))


def test_flushes_between_ticks_wait_for_every_earlier_event(count_stored_events):
    source = """
        open_writer()
        for round_index in range(40):
            for _ in range(20):
                futures = [writer.append("x") for _ in range(5)]
                time.sleep(0.002)
            time.sleep(round_index % 20 / 1000)  # Some flushes follow a tick, with no new event.
            writer.flush()
            assert all(future.done() for future in futures)
    """
    assert count_stored_events(source, 0) == 4000


THREAD_LIMIT = """
        import ctypes, storylog

        def set_stack_size(size_bytes):
            libc, attributes = ctypes.CDLL(None), ctypes.create_string_buffer(256)
            libc.pthread_attr_init(attributes)
            libc.pthread_attr_setstacksize(attributes, ctypes.c_size_t(size_bytes))
            assert libc.pthread_setattr_default_np(attributes) == 0

        def forbid_threads():
            set_stack_size(1 << 60)  # pthread_create then fails as it does at RLIMIT_NPROC, also for root.
"""


@pytest.mark.parametrize(
    ("last_step", "expected_status"), [("pass", 0), ("os.kill(os.getpid(), 15); time.sleep(60)", -signal.SIGTERM)]
)
def test_burst_is_stored_at_the_thread_limit(count_stored_events, last_step, expected_status):
    source = f"""
        open_writer()
        writer.append("").result()
        forbid_threads()
        for index in range(3000):
            writer.append(f"step {{index}} " * 200)
        writer.flush()
        log_events()
        {last_step}
    """
    assert count_stored_events(THREAD_LIMIT + source, expected_status) == 3101


def test_calls_that_need_a_thread_report_the_thread_limit(start_script, story):
    source = """
        open_writer()
        forbid_threads()
        try:
            storylog.connect()
        except storylog.UnavailableError as error:
            print(error)
        writer.append("").result()
        set_stack_size(8 << 20)
        log_events()
        os.kill(os.getpid(), signal.SIGTERM)
    """
    process = start_script(THREAD_LIMIT + source)
    output, error_output = process.communicate(timeout=60)
    assert "cannot start the client's thread" in output
    assert "a signal cannot flush the writers yet" in error_output
    assert (process.returncode, len(story.replay().events)) == (-signal.SIGTERM, 101)


def test_spooling_writer_reconnects_to_a_host_name_at_the_thread_limit(cluster, start_script, tmp_path):
    source = f"""
        client = storylog.connect({cluster.endpoint.replace("127.0.0.1", "localhost")!r})
        writer = client.story("lab/run").writer(spool_directory={str(tmp_path / "spool")!r})
        writer.append(0).result()
        forbid_threads()
        input("connected\\n")
        future = writer.append(1)
        writer.flush()
        print("spooled")
        future.result()
    """
    process = start_script(THREAD_LIMIT + source, cluster)
    assert process.stdout.readline() == "connected\n"
    cluster.stop_nodes()
    print(file=process.stdin, flush=True)
    assert process.stdout.readline() == "spooled\n"
    cluster.run_local_command("start")
    assert process.wait(60) == 0
