"""A hash of what a module's text means.

A generator may write the same module in each start, but say in a comment when it ran, or number its
temporaries anew. So comments, docstrings and the names of local variables do not count."""

import ast
import hashlib
import re
import warnings
from collections.abc import Iterator

FUNCTIONS = ast.FunctionDef, ast.AsyncFunctionDef
SCOPES = (*FUNCTIONS, ast.ClassDef, ast.Lambda, ast.ListComp, ast.SetComp, ast.DictComp,
          ast.GeneratorExp)
# These reach a local variable by its name.
REFLECTION = {"locals", "vars", "dir", "eval", "exec", "f_locals"}


def values_in(node: ast.AST) -> Iterator[object]:
    for _, field in ast.iter_fields(node):
        yield from [len(field), *field] if isinstance(field, list) else [field]


def assigned_in(body: list[ast.stmt]) -> Iterator[str]:
    """The variables that a function's own statements assign."""
    nodes: list[ast.AST] = list(body)
    while nodes:
        node = nodes.pop()
        if isinstance(node, ast.Name) and isinstance(node.ctx, ast.Store):
            yield node.id
        if not isinstance(node, SCOPES):
            nodes += ast.iter_child_nodes(node)


def number_the_locals(tree: ast.AST) -> None:
    """A name stays if it also occurs as something else, such as an argument or in a text."""
    nodes = list(ast.walk(tree))
    fixed = {word for node in nodes if not isinstance(node, ast.Name) for value in values_in(node)
             if isinstance(value, str) for word in re.findall(r"\w+", value)}
    if not REFLECTION.isdisjoint(fixed | {node.id for node in nodes if isinstance(node, ast.Name)}):
        return
    for place, function in enumerate(nodes):
        if not isinstance(function, FUNCTIONS):
            continue
        inner = [node for statement in function.body for node in ast.walk(statement)]
        if any(isinstance(node, ast.ClassDef) for node in inner):
            continue
        names = dict.fromkeys(name for name in assigned_in(function.body) if name not in fixed)
        numbers = {name: f"{place}.{number}" for number, name in enumerate(names)}
        for node in inner:
            if isinstance(node, ast.Name):
                node.id = numbers.get(node.id, node.id)


def hash_of_source(text: bytes) -> str | None:
    """None if Python cannot parse it."""
    try:
        with warnings.catch_warnings():
            warnings.simplefilter("ignore")
            tree = ast.parse(text)
    except (SyntaxError, ValueError, RecursionError, MemoryError):
        return None
    for node in ast.walk(tree):
        if isinstance(node, ast.Expr) and isinstance(node.value, ast.Constant):
            node.value.value = None
    number_the_locals(tree)
    # `ast.dump` would recurse through a long formula.
    whole = hashlib.sha256()
    for node in ast.walk(tree):
        for value in values_in(node):
            name = type(value).__name__ if isinstance(value, ast.AST) else value
            whole.update((hex(value) if type(value) is int else ascii(name)).encode())
    return whole.hexdigest()
