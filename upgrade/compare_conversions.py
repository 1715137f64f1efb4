"""compare_conversions.py OLD_OUTPUT NEW_OUTPUT: groups the differences between two outputs of ConvertFiles."""
import collections, re, sys
groups = collections.defaultdict(list)
for old_line, new_line in zip(*map(open, sys.argv[1:])):
    (text, *old_rows), (_, *new_rows) = old_line.strip().split("~"), new_line.strip().split("~")
    if old_rows == new_rows or (old_rows[0][:5] == new_rows[0][:5] == "ERROR"):
        kind = "equal"
    elif "ERROR" in (old_rows[0][:5], new_rows[0][:5]):
        kind = ("newly accepted " + old_rows[0][-50:]) if old_rows[0][:5] == "ERROR" else "newly refused " + new_rows[0][-50:]
    else:
        kind = "fewer rejections" if len(old_rows) == len(new_rows) and all(old in (new, "REJECTED") for old, new in zip(old_rows, new_rows)) else "CHANGED"
    groups[kind + (" (had rejections)" if "REJECTED" in old_rows else "")].append((text, old_rows, new_rows))
for kind, cases in sorted(groups.items()):
    print(len(cases), kind, *sorted(set(map(str, cases)), key=len)[:3], sep="\n   ")
