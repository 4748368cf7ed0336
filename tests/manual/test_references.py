"""Checks that the links, anchors, repository paths, class names and test names in Markdown pages exist."""

import re
from pathlib import Path

import pytest

ROOT = Path(__file__).resolve().parents[2]
TOOL_PAGES = [page for directory in ("bench", "src", "tests") for page in (ROOT / directory).rglob("*.md")
              if not page.parent.name.startswith(".")]
MANUAL_PAGES = sorted([*ROOT.glob("*.md"), *ROOT.glob("docs/**/*.md"), *TOOL_PAGES])
# A journal entry names the files and classes of its time, so only its links are checked.
JOURNAL_PAGES = sorted(ROOT.glob("journal/**/*.md"))

CODE_BLOCK = re.compile(r"```.*?```", re.DOTALL)
CODE = re.compile(r"```.*?```|`[^`]+`", re.DOTALL)
RELATIVE_LINK = re.compile(r"\]\((?![a-z]+:)([^)\s]+)\)")
TOP_DIRECTORIES = r"\.ci|bench|cmake|docs|journal|model|packaging|scripts|src|tests|workloads"
REPOSITORY_PATH = re.compile(rf"(?<![\w./-])(?:{TOP_DIRECTORIES})/[\w./*-]*[\w*]")
TEST_PROGRAM = re.compile(r"\bbuild/\w+/(tests/\w+)/(\w+)")
PLACEHOLDER = re.compile(r"\b(NAME|LAYER|WORKLOAD)\b")
PASCAL_CASE_NAME = re.compile(r"\b[A-Z][a-z0-9]+[A-Z]\w*[a-z]\w*")


def list_anchors(page: Path) -> set[str]:
    """Returns the anchors that GitHub derives from the headings of `page`."""
    headings = re.findall(r"^#+ (.+)$", CODE_BLOCK.sub("", page.read_text()), re.MULTILINE)
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


def list_links(page: Path) -> list[str]:
    return RELATIVE_LINK.findall(CODE.sub("", page.read_text()))


def resolve_links(page: Path) -> set[Path]:
    """Returns the other files that `page` links."""
    paths = [link.partition("#")[0] for link in list_links(page)]
    return {(page.parent / path).resolve() for path in paths if path}


def extract_code(page: Path) -> str:
    return "\n".join(CODE.findall(page.read_text()))


def find_broken_links(page: Path) -> list[str]:
    def is_valid(link: str) -> bool:
        path, _, anchor = link.partition("#")
        target = page.parent / path if path else page
        return target.exists() and (not anchor or anchor in list_anchors(target))

    return [link for link in list_links(page) if not is_valid(link)]


def find_missing_paths(page: Path) -> list[str]:
    def is_defined(directory: str, program: str) -> bool:
        cmake_file = ROOT / directory / "CMakeLists.txt"
        return cmake_file.exists() and program in re.findall(r"add_executable\((\w+)", cmake_file.read_text())

    code = extract_code(page)
    paths = [path for path in REPOSITORY_PATH.findall(code) if not PLACEHOLDER.search(path)]
    return ([path for path in paths if not any(ROOT.glob(path))] +
            [match[0] for match in TEST_PROGRAM.finditer(code) if not is_defined(*match.groups())])


def find_unknown_names(page: Path, source_names: set[str]) -> list[str]:
    return [name for name in PASCAL_CASE_NAME.findall(extract_code(page)) if name not in source_names]


def format_page_id(page: Path) -> str:
    return str(page.relative_to(ROOT))


@pytest.fixture(scope="module")
def source_names() -> set[str]:
    files = [path for directory in ("src", "bench", "tests", "packaging")
             for path in (ROOT / directory).rglob("*") if path.suffix in (".h", ".cpp", ".txt", ".yml")]
    systemd_keys = {"ExecReload", "ExecStart", "KillMode"}
    return systemd_keys.union(*(PASCAL_CASE_NAME.findall(path.read_text()) for path in files))


@pytest.mark.parametrize("page", MANUAL_PAGES + JOURNAL_PAGES, ids=format_page_id)
def test_links_and_anchors_exist(page: Path) -> None:
    assert find_broken_links(page) == []


@pytest.mark.parametrize("page", MANUAL_PAGES, ids=format_page_id)
def test_repository_paths_exist(page: Path) -> None:
    assert find_missing_paths(page) == []


@pytest.mark.parametrize("page", MANUAL_PAGES, ids=format_page_id)
def test_class_and_test_names_exist(page: Path, source_names: set[str]) -> None:
    assert find_unknown_names(page, source_names) == []


@pytest.mark.parametrize("directory, pattern", [("docs", "**/*.md"), ("journal", "*.md")])
def test_the_index_links_every_page(directory: str, pattern: str) -> None:
    index = ROOT / directory / "README.md"
    linked_pages = {index, *resolve_links(index)}
    assert [format_page_id(page) for page in index.parent.glob(pattern) if page not in linked_pages] == []


@pytest.mark.parametrize("page", MANUAL_PAGES + JOURNAL_PAGES, ids=format_page_id)
def test_links_lead_to_packaged_files(page: Path) -> None:
    """cmake/install.cmake installs exactly these beside each other."""
    packaged_paths = {*MANUAL_PAGES, *JOURNAL_PAGES, ROOT / "LICENSE", ROOT / "journal/bugs"}
    assert resolve_links(page) - packaged_paths == set()


@pytest.mark.parametrize("page", TOOL_PAGES, ids=format_page_id)
def test_another_page_links_each_tool_page(page: Path) -> None:
    assert any(page in resolve_links(other_page) for other_page in MANUAL_PAGES)


def test_each_kind_of_stale_reference_is_found(tmp_path: Path) -> None:
    page = tmp_path / "page.md"
    page.write_text("# The `[nat]` table's keys\n"
                    "[a](#the-nat-tables-keys) [b](page.md#comment) [c](absent.md) [d](https://a.invalid)\n"
                    "`src/base/*.h` `src/absent` `tests/mutants/NAME.toml` `KnownClass` `AbsentClass`\n"
                    "```sh\n# comment\nbuild/release/tests/manual/absent\n```\n")
    assert find_broken_links(page) == ["page.md#comment", "absent.md"]
    assert find_missing_paths(page) == ["src/absent", "build/release/tests/manual/absent"]
    assert find_unknown_names(page, {"KnownClass"}) == ["AbsentClass"]
