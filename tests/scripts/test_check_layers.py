"""scripts/check-layers on a source tree of one file."""

import subprocess
from pathlib import Path

import pytest

SCRIPT_PATH = Path(__file__).resolve().parents[2] / "scripts/check-layers"
NAT = "namespace ftnat::nat {\n"


@pytest.mark.parametrize("name, text, expected_error", [
    ("nat/pool/a.h", '#include <sys/un.h>\n#include "base/a.h"\n#include "nat/a.h"\n' + NAT, ""),
    ("base/a.h", "namespace ftnat {\nnamespace detail {\n", ""),
    ("nat/a.h", '#include "node/a.h"\n' + NAT, "includes node/a.h"),
    ("nat/a.h", "#include <node/a.h>\n" + NAT, "includes node/a.h"),
    ("nat/a.h", '#include "base/../node/a.h"\n' + NAT, "includes base/../node/a.h"),
    ("cli/a.cpp", '#include "bench/a.h"\nnamespace ftnat::cli {\n', "includes bench/a.h"),
    ("nat/a.h", "int count;\n", "does not open namespace ftnat::nat"),
    ("nat/a.h", NAT + "}\nnamespace ftnat {\n", "opens namespace ftnat instead"),
    ("base/a.h", "namespace ftnat {\nnamespace nat {\n", "opens namespace nat instead"),
    ("nat/a.cpp", NAT + "using namespace std;\n", "using namespace std"),
    ("other/a.h", "namespace ftnat::other {\n", "is in no directory"),
])
def test_violation_is_named(tmp_path, name, text, expected_error):
    (tmp_path / "CMakeLists.txt").write_text("set(FTNAT_LAYERS base nat\n  node)\n")
    path = tmp_path / "src" / name
    path.parent.mkdir(parents=True)
    path.write_text(text)
    result = subprocess.run([SCRIPT_PATH, tmp_path], capture_output=True, text=True)
    assert result.returncode == (1 if expected_error else 0), result.stderr
    assert expected_error in result.stderr
