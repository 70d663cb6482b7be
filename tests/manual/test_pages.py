"""The manual's pages agree with the files that they describe."""
import re
import tomllib
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
KNOWN_ISSUES = ROOT / "tests/known/README.md"


def section(page: str, heading: str) -> str:
    return (ROOT / page).read_text().split(f"\n## {heading}\n")[1].split("\n## ")[0]


def scripts_named(text: str) -> set[str]:
    return {name for names in re.findall(r"\((`[\w`, ]+`)\)$", text, re.M)
            for name in re.findall(r"\w+", names)}


def test_each_known_issue_has_a_script_and_a_line() -> None:
    scripts = {case.stem for case in ROOT.glob("tests/known/cases/**/[!_]*.py")}
    expected = tomllib.loads((ROOT / "tests/known/expected.toml").read_text())
    assert scripts_named(KNOWN_ISSUES.read_text()) == scripts == set(expected)


def test_the_readme_has_a_line_for_each_kind_of_known_issue() -> None:
    kinds = re.findall(r"^## (.+)$", KNOWN_ISSUES.read_text(), re.M)
    linked = re.findall(r"known/README\.md#([\w-]+)", section("README.md", "Known issues"))
    assert kinds
    assert linked == [kind.lower().replace(" ", "-") for kind in kinds]


def test_the_tutorial_quotes_its_programs() -> None:
    def unindented(text: str) -> str:
        return re.sub(r"^ +", "", text, flags=re.M)

    programs = [unindented(file.read_text()) for file in ROOT.glob("examples/tutorial/*.cpp")]
    snippets = re.findall(r"```cpp(\n.*?)```", (ROOT / "docs/tutorial.md").read_text(), re.S)
    assert snippets
    for snippet in snippets:
        assert any(unindented(snippet) in program for program in programs), snippet
