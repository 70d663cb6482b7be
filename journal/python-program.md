# What a Python program is

## The problem

A store keeps a digest of the program whose body made its sums. For a compiled program that is the executable. For Python the executable is the interpreter, so no edit would be seen.

## Options

| Option | Outcome |
| --- | --- |
| The file of `sys.modules["__main__"]` | Under `python -m cProfile` that is the profiler. It also misses the common layout of a short script beside `solver.py` |
| The bytecode of `after_step` | Not built. A held loop's body is no function, and constants come from anywhere |
| Every imported module | Not built. Each upgrade of a library would ask for a fingerprint, which teaches users to give one always. An executable's digest leaves out its shared libraries too |
| The innermost `__main__` on the main thread's stack, and the modules from its folder or from the package that makes the run | Built first. `tests/bindings/test_program.py` sees an edit under eight ways to start a program. It missed `lib/imaging.py`, found through `sys.path`, and mixed old and new sums |
| **Those, and every other module that is neither Python's own nor in a `site-packages` or `dist-packages`** | Chosen. It does not depend on how a module was found. A module that only the first start imports counts as an edit, and the refusal says that it may |

Each file is read once, at `import sbx` if it is loaded by then, since a file may be edited while its job runs. The list of modules is fixed at the first `Run`.
What a program imports later can depend on where it has resumed, and would refuse a sound resume.

A program with no text, from standard input or a notebook, counts as edited in each start.

A module that comes later is listed in the store at each save, with the hash of its file. A resume reads the file that it would import, so it need not have imported it yet. Rank 0 keeps that list.

A compiled module counts by its loaded sections. Its debugging data holds the folder that it was built in, and its notes a hash of that. The digest of whole files stays too, since stores of 0.5 have only that.

**Installed packages** were left out at first, and an upgrade of one with the imaging condition mixed two sums. They are now in the same list as the late modules, so a store of 0.6 keeps its digest and adopts them.
A package has one entry, with a hash of all its code, found without importing it. An entry for each module would have put hundreds of paths in each manifest. The cost is the one that the table feared: an upgrade of a plotting library asks for a fingerprint too.

**Not seen.** An edit of Python, NumPy or mpi4py, which are what the C library is to an executable, or of a package or late module that rank 0 never imports.
