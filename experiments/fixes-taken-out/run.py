#!/usr/bin/env python3
"""Takes each fix out in turn, through an overlay, and says whether `simulate network` and a unit test notice.

    experiments/fixes-taken-out/run.py OUT [CASE...]     from the root of a checkout

A scenario's name in place of a case is the control: it plays that scenario with no fix taken out.
The edits match the commit that journal/whole-nodes.md names, and say so if they no longer do.
"""
import concurrent.futures, json, os, pathlib, re, subprocess, sys

sys.dont_write_bytecode = True
from cases import CASES

PLAYS = 2
CONTROLS = sorted({aimed for _, aimed, _ in CASES.values() if aimed})
out = pathlib.Path(sys.argv[1]).resolve()


def run(*command):
    done = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    return done.returncode, done.stdout


def overlay(folder, edits):
    texts = {}
    for file, sound, unsound in edits:
        path = str(pathlib.Path("internal", file).resolve())
        text = texts.get(path) or open(path).read()
        if text.count(sound) != 1:
            raise ValueError(f"{file} has {sound!r} {text.count(sound)} times")
        texts[path] = text.replace(sound, unsound)
    copies = {path: str(folder / f"edited{i}.go") for i, path in enumerate(texts)}
    for path, copy in copies.items():
        open(copy, "w").write(texts[path])
    (folder / "overlay.json").write_text(json.dumps({"Replace": copies}))
    return f"-overlay={folder / 'overlay.json'}"


def scenario(name):
    """Attacks that break no promise have no file of their own, and borrow another's network."""
    if name == "warped-time":  # Without D1's fix the chain crawls, and the lab would wait over an hour for its terminal block.
        return open(f"scenarios/attacks/{name}.toml").read().replace("terminal+20s", "start+300s")
    if name not in ("dust", "drain", "fill_streams"):
        return open(f"scenarios/attacks/{name}.toml").read()
    network = open("scenarios/attacks/all-clocks-fast.toml").read().split("[[fault]]")[0].replace("terminal+160s", "terminal+30s")
    attack = 'action = "dust"\nrate = 30' if name == "dust" else f'action = "strangers"\ncount = 2\ntactic = "{name}"'
    return network + f'[[fault]]\nat = "start"\ntarget = {{ nodes = 1.0 }}\n{attack}\n'


def play(folder, flag, aimed):
    lab = str(folder / "lab")
    code, said = run("go", "build", flag, "-ldflags=-s", "-o", lab, "./cmd/larchmont-lab")
    if code:
        raise ValueError(said)
    files = [folder / f"play{i}.toml" for i in range(PLAYS)]
    for file in files:
        file.write_text(scenario(aimed))
    _, said = run(lab, "simulate", "network", "--parallel=1", f"--out={folder}", *map(str, files))
    os.remove(lab)
    (folder / "plays.txt").write_text(said)
    reasons = sorted({missed or broken for missed, broken in re.findall(r"^MISSED: (\w+)|^(\w+) +BROKEN", said, re.M)})
    return f"{aimed} failed {len(re.findall('^FAIL ', said, re.M))} of {PLAYS} {' '.join(reasons)}"


def try_case(name):
    folder = out / name
    folder.mkdir(parents=True, exist_ok=True)
    try:
        if name in CONTROLS:
            return print("sound:", play(folder, overlay(folder, []), name), flush=True)
        edits, aimed, (package, test) = CASES[name]
        flag = overlay(folder, edits)
        _, said = run("go", "test", flag, "-vet=off", "-count=1", "-timeout=3m", "-run", f"^Test{test}$", f"./internal/{package}")
        (folder / "test.txt").write_text(said)
        verdict = "did not build" if "build failed" in said else "passed" if said.startswith("ok") else "failed"
        print(f"{name}: its test {verdict};", play(folder, flag, aimed) if aimed else "no scenario", flush=True)
    except ValueError as error:
        print(f"{name}: {error}", flush=True)


with concurrent.futures.ThreadPoolExecutor(int(os.environ.get("JOBS", os.cpu_count()))) as pool:
    list(pool.map(try_case, sys.argv[2:] or [*CASES, *CONTROLS]))
