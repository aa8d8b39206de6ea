"""Two mounts rename one source to one target at the same time."""
import os
import time
from concurrent.futures import ThreadPoolExecutor

RACE_COUNT = 200


def try_rename(mount_point, source, target, delay):
    time.sleep(delay)
    try:
        os.rename(f"{mount_point}/{source}", f"{mount_point}/{target}")
    except FileNotFoundError:
        return False
    return True


def race_renames(first, second, prepare_race):
    """`prepare_race(index)` creates a source, and returns its path and the target's.

    Returns the result for run_main.
    """
    rename_time = 0.005
    with ThreadPoolExecutor(1) as executor:
        for index in range(RACE_COUNT):
            paths = prepare_race(index)
            other = executor.submit(try_rename, second, *paths, rename_time * (index % 20) / 20)
            start_time = time.monotonic()
            has_succeeded = try_rename(first, *paths, 0)
            rename_time = time.monotonic() - start_time
            success_count = has_succeeded + other.result()
            assert success_count != 0
            if success_count == 2:
                return False, f"both renames succeeded in race {index}"
    return True, f"each of {RACE_COUNT} races had one winner"
