#!/usr/bin/env python3
"""Throwaway: SCENARIO WARMUP VARIANT... Each variant runs for 2 s, of which the second is measured."""
import json, os, random, struct, subprocess, sys, tempfile, time, re
from pathlib import Path
import run_local, run_scenarios, node_figures
from cpu_affinity import assign_cores
import argparse
NAMES = "tick aligned slot gap gather nowake sticky page reg lead poll".split()
scenario, warmup, *variants = sys.argv[1:]
warmup = int(warmup)
file = tempfile.NamedTemporaryFile(dir="/dev/shm")
os.environ["EXPERIMENT_FILE"] = file.name
def write_switches(text):
    values = {"tick": -1} | dict(item.split("=") for item in text.split(",") if "=" in item)
    assert set(values) <= set(NAMES)
    os.pwrite(file.fileno(), struct.pack(f"{len(NAMES)}i", *(int(values.get(name, 0)) for name in NAMES)).ljust(4096, b"\0"), 0)
write_switches("")
order = [0] + random.sample(range(1, len(variants)), len(variants) - 1)
command = run_scenarios.build_command(f"{scenario} --warmup {warmup}s --duration {2 * len(variants)}s --timeline")[1:]
parser = argparse.ArgumentParser(allow_abbrev=False)
for name, default in (("keepers", 3), ("mergers", 2), ("processes", 1)): parser.add_argument(f"--{name}", type=int, default=default)
parser.add_argument("--set", action="append", default=[]); parser.add_argument("--pin", action="store_true")
parser.set_defaults(secure=False, replay_tier=None)
arguments, rest = parser.parse_known_args(command)
with run_local.start_cluster(arguments) as pids, tempfile.TemporaryDirectory() as results:
    start = time.time() + (3.5 if arguments.processes > 1 else 1.5)
    base = [str(run_local.BINARY), "bench", "--json", "--chronicle", "bench", *rest, f"--start-time={int(start * 1e9)}"]
    processes = [subprocess.Popen(base + [f"--process-count={arguments.processes}", f"--process-index={index}", f"--result-file={results}/{index}"], stdout=subprocess.DEVNULL) for index in range(arguments.processes)]
    if arguments.pin:
        assign_cores(dict.fromkeys([pid for name, pid in pids.items() if name.startswith("keeper")] + [process.pid for process in processes], 1), pids.values())
    figures = {}
    def sleep_until(offset): time.sleep(max(0, start + warmup + offset - time.time()))
    for position, index in enumerate(order):
        sleep_until(2 * position + 0.1); write_switches(variants[index])
        sleep_until(2 * position + 0.8); first = node_figures.take_sample(arguments.nodes, [process.pid for process in processes])
        sleep_until(2 * position + 2.0)
        if position + 1 == len(order): sleep_until(2 * position + 1.9)
        figures[index] = node_figures.format_node_figures(first, node_figures.take_sample(arguments.nodes, [process.pid for process in processes]))
    for process in processes: process.wait()
    output = subprocess.run([run_local.BINARY, "bench", "merge", "--json", "--timeline", *Path(results).iterdir()], stdout=subprocess.PIPE, text=True).stdout
    handoffs = [line for path in Path(tempfile.gettempdir()).glob("storylog-bench-*/**/*.log") if "coordinator" in str(path) for line in path.read_text().splitlines() if "handing off" in line]
records = [json.loads(line) for line in output.splitlines()]
rows = [record for record in records if "second" in record]
print(scenario.split()[0], "errors", records[-1].get("error_count"), records[-1].get("violation_count"), "handoffs", *[re.search(r'story="bench/(?:story-)?(.*?)"', line)[1] + "x" + "+".join(re.findall(r"successor_count=(\d+)", line)) for line in handoffs][:8])
for index in range(len(variants)):
    row = rows[2 * order.index(index) + 1]
    get = lambda name: (re.search(name + r"=([^ ]+)", figures[index]) or [0, "-"])[1]
    hot = f" h{row['hot_p99_us'] / 1000:.0f} f{row['filtered_p99_us'] / 1000:.0f}" if "hot_p99_us" in row else ""
    ticks = " " + get("ticks") if "tick" not in variants[index] else ""
    print(f"{index} {row['time_to_final_p99_us'] / 1000:.1f}{hot} k{get('keepe').split('+')[0]} l{get('loops')[-2:]} c{get('clien').split('+')[0]} b{get('busiest-client')[-2:]} r{get('Rep').split(':')[-1]} a{get('App').split('/')[0]}{ticks}")
