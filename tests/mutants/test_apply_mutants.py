"""A mutant applies at exactly one position, or fails the build."""

import pytest
from apply_mutants import MutantError, apply_edits

SOURCE = "void f() {\n  if (a &&\n      b) g(1);\n  g(2);\n}\n"
CONDITION = '::ftnat::mutants::is_enabled("example")'


def apply_to_source(*edits):
    return apply_edits(SOURCE, [("example", edit) for edit in edits])


def test_an_expression_matches_across_lines_and_keeps_the_line_numbers():
    result = apply_to_source({"expression": "a&&b", "replacement": "a ||\n b"})
    assert result == SOURCE.replace("a &&\n      b", f"({CONDITION} ? (a || b) : (a &&\n      b))")


def test_first_after_selects_among_occurrences():
    result = apply_to_source({"first_after": "g(1)", "before": "g(", "insert": "return;"})
    assert result == SOURCE.replace("g(2)", f"if ({CONDITION}) {{ return; }} g(2)")


@pytest.mark.parametrize("edits, message", [
    ([{"expression": "oid", "replacement": "0"}], "found 0"),
    ([{"expression": "g(", "replacement": "0"}], "found 2"),
    ([{"before": "g(1)", "insert": "return;"}], "does not start a statement"),
    ([{"expression": "a && b", "replacement": "0"}, {"expression": "b", "replacement": "0"}], "overlaps"),
])
def test_an_edit_without_one_safe_position_is_refused(edits, message):
    with pytest.raises(MutantError, match=f"example.toml: .*{message}"):
        apply_to_source(*edits)
