"""Applies the mutants of this directory to copies of the source files. README.md describes their format."""

import argparse
import re
import sys
import tomllib
from pathlib import Path

MUTANT_DIRECTORY = Path(__file__).resolve().parent
ROOT = MUTANT_DIRECTORY.parents[1]


class MutantError(Exception):
    pass


def load_edits():
    """Returns (mutant name, edit) for every edit of every mutant."""
    return [(path.stem, edit) for path in sorted(MUTANT_DIRECTORY.glob("*.toml"))
            for edit in tomllib.loads(path.read_text())["edit"]]


def find_matches(source, text, start=0):
    """Finds the tokens of `text` in `source`, whatever whitespace separates them."""
    tokens = [rf"\b{word}\b" if word else re.escape(symbol)
              for word, symbol in re.findall(r"(\w+)|(\S)", text)]
    return list(re.compile(r"\s*".join(tokens)).finditer(source, start))


def get_only_match(matches, text):
    if len(matches) != 1:
        raise MutantError(f"expected 1 occurrence of `{text}`, found {len(matches)}")
    return matches[0]


def locate_edit(source, edit):
    text = edit.get("expression") or edit["before"]
    if "first_after" not in edit:
        return get_only_match(find_matches(source, text), text)
    anchor = get_only_match(find_matches(source, edit["first_after"]), edit["first_after"])
    return get_only_match(find_matches(source, text, anchor.end())[:1], text)


def build_substitution(source, name, edit):
    """Returns (start, end, text). The text has the original's line count, and its behavior while disabled."""
    match = locate_edit(source, edit)
    condition = f'::ftnat::mutants::is_enabled("{name}")'
    if "expression" in edit:
        return *match.span(), f"({condition} ? ({' '.join(edit['replacement'].split())}) : ({match[0]}))"
    if not re.sub(r"//.*", "", source[:match.start()]).rstrip().endswith((";", "{", "}")):
        raise MutantError(f"`{edit['before']}` does not start a statement of a block")
    return *match.span(), f"if ({condition}) {{ {' '.join(edit['insert'].split())} }} {match[0]}"


def apply_edits(source, named_edits):
    substitutions = []
    for name, edit in named_edits:
        try:
            substitutions.append((*build_substitution(source, name, edit), name))
        except MutantError as error:
            raise MutantError(f"tests/mutants/{name}.toml: {error}") from None
    limit = len(source)
    for start, end, text, name in sorted(substitutions, reverse=True):
        if end > limit:
            raise MutantError(f"tests/mutants/{name}.toml: its text overlaps that of another edit")
        source, limit = source[:start] + text + source[end:], start
    return source


def write_copy(file, output_path):
    named_edits = [(name, edit) for name, edit in load_edits() if edit["file"] == file]
    try:
        source = apply_edits((ROOT / file).read_text(), named_edits)
    except MutantError as error:
        sys.exit(f"{file}: error: {error}. Update the mutant: see tests/mutants/README.md")
    output_path.parent.mkdir(parents=True, exist_ok=True)
    output_path.write_text(f'#include "tests/mutants/mutant_switch.h"\n#line 1 "{file}"\n{source}')


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("file", help="the source file, relative to the repository's root")
    parser.add_argument("output_path", type=Path)
    arguments = parser.parse_args()
    write_copy(arguments.file, arguments.output_path)


if __name__ == "__main__":
    main()
