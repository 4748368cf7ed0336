"""scripts/tidy finds a planted fault in a file that a unity file includes."""

import json
import shutil
import subprocess
from pathlib import Path

import pytest

ROOT = Path(__file__).resolve().parents[2]
# Precedes the faulty file in the unity file, and would hide its unused `using` and its missing #include.
NEIGHBOR = '#include "count.h"\nusing base::get_count;\nint get_total() { return get_count(); }\n'


def write_build_directory(directory, source_paths):
    directory.mkdir()
    (directory / "compile_commands.json").write_text(json.dumps([
        {"directory": str(directory), "file": str(path), "command": f"c++ -Wall -Werror -c {path}"}
        for path in source_paths]))
    return directory


@pytest.mark.parametrize("text, expected_error", [
    ("int get_limit() { return 1; }\n", ""),
    ("int getLimit() { return 1; }\n", "readability-identifier-naming"),
    ("int get_limit(int index) { return 1; }\n", "misc-unused-parameters"),
    ("double get_half(int count) { return 1.0 + count / 2; }\n", "bugprone-integer-division"),
    ("#define DOUBLE(count) count * 2\n", "bugprone-macro-parentheses"),
    ('#include "count.h"\nusing base::get_count;\n', "misc-unused-using-decls"),
    ('#include "empty.cpp"\n', "bugprone-suspicious-include"),
    ("namespace {\nconstexpr int kLimit = 1;\n}\n", "unused-const-variable"),
    ("int get_limit() { return base::get_count(); }\n", "undeclared identifier 'base'"),
])
def test_fault_is_named(tmp_path, text, expected_error):
    shutil.copy(ROOT / ".clang-tidy", tmp_path)
    sources = tmp_path / "src"
    sources.mkdir()
    (sources / "count.h").write_text("#pragma once\nnamespace base {\nint get_count();\n}\n")
    (sources / "empty.cpp").touch()
    (sources / "a.cpp").write_text(NEIGHBOR)
    (sources / "b.cpp").write_text(text)
    (tmp_path / "unity.cxx").write_text(f'#include "{sources}/a.cpp"\n#include "{sources}/b.cpp"\n')
    result = subprocess.run(
        [ROOT / "scripts/tidy", write_build_directory(tmp_path / "unity", [tmp_path / "unity.cxx"]),
         write_build_directory(tmp_path / "plain", [sources / "a.cpp", sources / "b.cpp"])],
        capture_output=True, text=True)
    assert result.returncode == (1 if expected_error else 0), result.stdout
    assert expected_error in result.stdout
