#!/usr/bin/env python3
"""Prints the write path's tables of a report.json in few characters: each binary's runs side by side."""
import json, sys
tables = {}
for f in json.load(open(sys.argv[1]))["figures"]:
    if f["table"].startswith("cycle") or not f["row"]:
        continue
    cell = tables.setdefault(f["table"], {}).setdefault(f["row"], {}).setdefault(f["measure"]["name"], [])
    cell.append(",".join(f"{v:.0f}" if v >= 100 else f"{v:.3g}" for v in f["values"]))
wanted = sys.argv[2].split(",") if len(sys.argv) > 2 else None
for rows in tables.values():
    for row, cells in rows.items():
        shown = [f"{name}={'|'.join(values)}" for name, values in cells.items() if not wanted or name in wanted]
        if shown:
            print(f"{row}: {'; '.join(shown)}")
