"""Lets CTest run a long file of tests in parts, side by side."""
import pytest


def pytest_addoption(parser: pytest.Parser) -> None:
    parser.addoption("--part", nargs=2, type=int, default=(1, 1), metavar=("I", "N"),
                     help="run every Nth test, from the Ith")


def pytest_collection_modifyitems(config: pytest.Config, items: list[pytest.Item]) -> None:
    part, parts = config.getoption("--part")
    items[:] = items[part - 1::parts]
