"""The placement rules of docs/internals/blob-service.md."""


def find_placement_errors(replicas, node_count):
    """Returns (violation, path, holders) for replicas, which maps a path to its (zone, node id, checksum) tuples."""
    errors = []
    for path, holders in replicas.items():
        expected_count = max(3, min(15, node_count // 2 + 1)) if path.endswith(".manifest") else 3
        errors += [(name, path, holders) for name, is_violated in (
            ("MISSING_REPLICA", len(holders) < expected_count), ("SURPLUS_REPLICA", len(holders) > expected_count),
            ("MISSING_ZONE", len({holder[0] for holder in holders}) < 3), ("DIFFERENT_REPLICAS", len({holder[2] for holder in holders}) > 1)) if is_violated]
    return errors
