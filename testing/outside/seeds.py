"""Runs one check for some seeds:  seeds.py CHECK PORT SEED..."""

import importlib
import random
import shutil
import signal
import sys
import tempfile
import traceback
from pathlib import Path


def passes(name, port, seed):
    folder = Path(tempfile.mkdtemp(prefix=f"cenotaph-{name}-{seed}-"))
    print(f"{name}, seed {seed}")
    try:
        importlib.import_module(name).check(random.Random(seed), folder, port)
    except Exception:
        for log in sorted([*folder.glob("*.log"), *folder.glob("cluster/nodes/*/*.log")]):
            print(f"--- {log}", *log.read_text(errors="replace").splitlines()[-15:], sep="\n")
        traceback.print_exc(file=sys.stdout)
        print(f"FAILED: {name}, seed {seed}. Its files are in {folder}.")
        return False
    shutil.rmtree(folder)
    return True


if __name__ == "__main__":
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("Stopped."))
    name, port, *seeds = sys.argv[1:]
    sys.exit(not all([passes(name, int(port), int(seed)) for seed in seeds]))
