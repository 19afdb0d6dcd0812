#!/usr/bin/env python3
"""Throwaway: SCENARIO WARMUP SECONDS VARIANT... With several variants, the first second of each is not measured."""
import json, os, random, struct, subprocess, sys, tempfile, time, re, argparse, statistics, datetime
from pathlib import Path
import run_local, run_scenarios, node_figures
from cpu_affinity import assign_cores
if os.environ.get("OLD"): run_local.BINARY = Path(os.environ["OLD"]).resolve()
NAMES = "entry writer poll nofactor jump page a b c d".split()
scenario, warmup, period, *variants = sys.argv[1:]
warmup, period = int(warmup), int(period)
file = tempfile.NamedTemporaryFile(dir="/dev/shm")
os.environ["EXPERIMENT_FILE"] = file.name
def write_switches(text):
    values = dict(item.split("=") for item in text.split(",") if "=" in item)
    os.pwrite(file.fileno(), struct.pack(f"{len(NAMES)}i", *(int(values.get(name, 0)) for name in NAMES)).ljust(4096, b"\0"), 0)
write_switches(variants[0])
order = [0] + random.sample(range(1, len(variants)), len(variants) - 1)
skip = int(len(variants) > 1)
phases = " ".join(f"--phase {period * p}:s{i} --phase {period * p + 1}:v{i}" for p, i in enumerate(order)) if skip else ""
command = run_scenarios.build_command(f"{scenario} --warmup {warmup}s --duration {period * len(variants)}s --timeline")[1:] + phases.split()
parser = argparse.ArgumentParser(allow_abbrev=False)
for name, default in (("keepers", 3), ("mergers", 2), ("processes", 1)): parser.add_argument(f"--{name}", type=int, default=default)
parser.add_argument("--set", action="append", default=[]); parser.add_argument("--pin", action="store_true")
parser.set_defaults(secure=False, replay_tier=None)
arguments, rest = parser.parse_known_args(command)
def read_tcp():
    values = {}
    for name in ("snmp", "netstat"):
        lines = Path("/proc/net/" + name).read_text().splitlines()
        for keys, numbers in zip(lines[::2], lines[1::2]): values |= dict(zip(keys.split()[1:], map(int, numbers.split()[1:])))
    return values
with run_local.start_cluster(arguments) as pids, tempfile.TemporaryDirectory() as results:
    start = time.time() + (4 if arguments.processes > 1 else 1.5)
    base = [str(run_local.BINARY), "bench", "--json", "--chronicle", "bench", *rest, f"--start-time={int(start * 1e9)}"]
    processes = [subprocess.Popen(base + [f"--process-count={arguments.processes}", f"--process-index={index}", f"--result-file={results}/{index}"], stdout=subprocess.DEVNULL) for index in range(arguments.processes)]
    if arguments.pin:
        assign_cores(dict.fromkeys([pid for name, pid in pids.items() if name.startswith("keeper")] + [process.pid for process in processes], 1), pids.values())
    everyone = pids | {f"client-{i}": p.pid for i, p in enumerate(processes)}
    def sample(): return time.time(), {name: node_figures.read_thread_counters(pid) for name, pid in everyone.items()}, read_tcp()
    figures = {}
    def sleep_until(offset): time.sleep(max(0, start + warmup + offset - time.time()))
    for position, index in enumerate(order):
        sleep_until(period * position + 0.1); write_switches(variants[index])
        sleep_until(period * position + skip); first = sample()
        sleep_until(period * position + period - 0.05); figures[index] = first, sample()
    for process in processes: process.wait()
    output = subprocess.run([run_local.BINARY, "bench", "merge", "--json", "--timeline", *Path(results).iterdir()], stdout=subprocess.PIPE, text=True).stdout
    logs = {str(path): path.read_text() for path in Path(tempfile.gettempdir()).glob("storylog-bench-*/**/*.log")}
records = [json.loads(line) for line in output.splitlines()]
rows = [record for record in records if "second" in record]
print(scenario.split()[0], "OLD" if os.environ.get("OLD") else variants[0], run_scenarios.format_figures(records[-1]), records[-1].get("groups"), *[f"{k}={v}" for k, v in records[-1].items() if "errors_" in k])
handoffs = [line for path, text in logs.items() if "coordinator" in path for line in text.splitlines() if "handing off" in line]
def get_offset(line): return datetime.datetime.fromisoformat(re.search(r"\d{4}-\d\d-\d\d.\d\d:\d\d:\d\d\.\d{3}", line)[0] + "+00:00").timestamp() - start - warmup
print("handoffs", len(handoffs), *[f"{get_offset(line):.1f}:" + re.search(r'story="bench/(?:story-)?(.*?)"', line)[1] + "x" + "+".join(re.findall(r"successor_count=(\d+)", line)) + "@" + str(int(re.search(r"offered_rate=(\d+)", line)[1]) // 1000) for line in handoffs][:14])
print("epochs", sum(len(re.findall(r"start(?:ed|s|ing) epoch|new epoch", text)) for text in logs.values()), "warnings", sum(text.lower().count("warning") for text in logs.values()))
for key in ("time_to_final_p99_us", "ack_p99_us", "hot_p99_us", "filtered_p99_us", "errors") if not skip else ():
    if any(row.get(key) for row in rows): print(key[:4], ",".join(str(row[key] // (1 if key == "errors" else 1000)) for row in rows))
traces = [[list(map(float, line.split("TRACE ")[1].split())) for line in text.splitlines() if "TRACE" in line] for text in logs.values() if "TRACE" in text]
for index in range(len(variants)):
    (t0, a, tcp0), (t1, b, tcp1) = figures[index]
    def cores(role): return sorted((b[n]["run"] - a[n]["run"]) / (t1 - t0) for n in a if n.startswith(role))
    text = " ".join(f"{role[0]}{sum(cores(role)):.1f}/{cores(role)[-1]:.2f}" for role in ("keeper", "client", "merger"))
    text += f" seg{(tcp1['OutSegs'] - tcp0['OutSegs']) / (t1 - t0) / 1000:.0f} rto{tcp1['TCPTimeouts'] - tcp0['TCPTimeouts']}"
    if skip:
        row = next(record for record in records if record.get("phase") == f"v{index}")
        get = lambda key: row.get(key + "_us", 0) // 1000
        text = f"{get('time_to_final_p50')}/{get('time_to_final_p99')} ack{get('ack_p99')} late{get('send_delay_p99')} " + (f"h{get('hot_time_to_final_p99')} " if get('hot_time_to_final_p99') else "") + text
    keepers = sorted(([statistics.mean(column) for column in zip(*[s for s in trace if t0 <= s[0] <= t1])] for trace in traces), key=lambda k: -k[2])
    total = sum(k[5] for k in keepers) or 1
    if keepers: text += " slow%" + "/".join(f"{100 * sum(k[i] for k in keepers) / total:.1f}" for i in range(6, 10)) + f" top{max(sum(k[6:10]) for k in keepers) * 100 / total:.1f}"
    shown = keepers[:2] + keepers[len(keepers) // 2:][:1] if skip else keepers[:3] + keepers[3:][-1:]
    print(index, text, *[f"[L{k[1]:.1f} u{k[2]:.2f} c{k[3]:.1f} {k[4] / 100:.0f}/{k[5] / 100:.0f}]" for k in shown])
if not skip and traces:
    for i, name in enumerate("QLRC"): print(name, ",".join(f"{sum(s[6 + i] for t in traces for s in t if 0 <= s[0] - start - warmup - second < 1) / 1000:.1f}" for second in range(period)))
    print("levels", ",".join(f"{statistics.mean(s[1] for t in traces for s in t if 0 <= s[0] - start - warmup - second < 1):.1f}" for second in range(period)))
    print("after", *[f"{get_offset(line):.2f}:" + line.split(", ")[-1].split()[0][:6] for text in logs.values() for line in text.splitlines() if "was handed off" in line][:4])
if not skip and traces and os.environ.get("T"):
    trace = max(traces, key=lambda trace: max(s[5] for s in trace))
    print("busiest", *[f"{s[0] - start - warmup:.1f}:L{s[1]:.0f},{s[2]:.2f},c{s[3]:.0f},{s[4] / 100:.0f}/{s[5] / 100:.0f},s{sum(s[6:10]) / 100:.0f}" for s in trace if s[0] > start + warmup][:16])
