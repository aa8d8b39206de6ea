#!/usr/bin/env python3
"""Checks the links of the Markdown files, and the pages that other files mention."""

import functools
import os
import re
import sys
from collections.abc import Iterator
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
# packaging/Packaging.cmake installs these side by side, so they may link only to each other.
INSTALLED_NAMES = ("README.md", "CHANGELOG.md", "docs", "journal")
SOURCE_SUFFIXES = ("", ".c", ".cc", ".cmake", ".h", ".pml", ".py", ".sh", ".txt", ".yml")

CODE_BLOCK = re.compile(r"^ *```.*?^ *```", re.MULTILINE | re.DOTALL)
INLINE_CODE = re.compile(r"`[^`\n]*`")
HEADING = re.compile(r"^#+ (.*)", re.MULTILINE)
LINK = re.compile(r"\]\((?!\w+:)([^)#\s]*)#?([^)\s]*)\)")
PAGE_PATH = re.compile(r"\b(?:docs|journal)/[\w/.-]+\.md\b")
QUOTED_SECTION = re.compile(r'"([A-Za-z][\w -]*)\\?" in (?:docs/)?([\w/-]+\.md)\b')


def list_files() -> Iterator[Path]:
    """Does not use git, so that an exported tree works too."""
    for directory, subdirectory_names, file_names in os.walk(ROOT):
        if Path(directory) == ROOT:
            subdirectory_names[:] = [
                name for name in subdirectory_names if not name.startswith((".", "build"))
            ]
        yield from (Path(directory, name) for name in file_names)


def read_prose(page: Path) -> str:
    return CODE_BLOCK.sub("", page.read_text(encoding="utf-8"))


def format_anchor(heading: str) -> str:
    return re.sub(r"[^\w -]", "", heading.strip().lower()).replace(" ", "-")


@functools.cache
def list_anchors(page: Path) -> set[str]:
    return {format_anchor(heading) for heading in HEADING.findall(read_prose(page))}


def is_installed(path: Path) -> bool:
    return any(path.is_relative_to(ROOT / name) for name in INSTALLED_NAMES)


def check_target(target: Path, anchor: str) -> Iterator[str]:
    name = os.path.relpath(target, ROOT)
    if not target.exists():
        yield f"{name} does not exist"
    elif anchor and (target.suffix != ".md" or anchor not in list_anchors(target)):
        yield f"{name} has no heading with anchor={anchor}"


def check_page(page: Path) -> Iterator[str]:
    for path, anchor in LINK.findall(INLINE_CODE.sub("", read_prose(page))):
        target = (page.parent / path).resolve() if path else page
        yield from check_target(target, anchor)
        if is_installed(page) and not is_installed(target):
            yield f"{path} is not installed beside this page"


def check_source(source: Path) -> Iterator[str]:
    text = source.read_text(encoding="utf-8", errors="replace")
    for path in PAGE_PATH.findall(text):
        yield from check_target(ROOT / path, "")
    for heading, path in QUOTED_SECTION.findall(text):
        yield from check_target(ROOT / "docs" / path, format_anchor(heading))


def check_file(path: Path) -> Iterator[str]:
    if path.suffix == ".md":
        yield from check_page(path)
    elif path.suffix in SOURCE_SUFFIXES and path.is_file():
        yield from check_source(path)


def main() -> int:
    errors = [
        f"{path.relative_to(ROOT)}: {error}"
        for path in sorted(list_files())
        for error in check_file(path)
    ]
    for error in errors:
        print(error, file=sys.stderr)
    return 1 if errors else 0


if __name__ == "__main__":
    sys.exit(main())
