# Inputs in Python

## The problem

In C++ an input is memory, and a checksum shows any change of it. In Python the usual way to change a model is `c = 1.1 * c`, which leaves the declared memory as it was.
A checksum of that would pass for ever, while the step reads another array. The same holds for `run.input("c", c.ravel())` if that makes a copy.

## Options

| Option | Outcome |
| --- | --- |
| Take only functions, as in `lambda: c` | Exact. But `run.input("c", c)` is what everyone writes first, and is sound in most programs |
| A weak reference to the array | Not built. A wave pair holds `c2_dt2`, the commonest input, so that one would never die |
| Count references, less those of sbx's runs | Chosen. An array that only sbx holds is refused at `begin`, and counts as changed later. Protected arrays had this test, but counted another run's references as the program's |
| Refuse when the count falls at all | Not built. A set-up function that returns drops a reference too |
| Follow the names that the caller has for the array | Not built. A loop's variable over several inputs is such a name, and is soundly bound anew |
| Follow the names through which the solver's functions reach it | Chosen too, since the count misses `old = c; c = 1.1 * c`, which is how a program changes a model and puts it back |

The search for names runs once, at `begin`. It goes through closures, the globals and attributes that the code mentions, and lists and dicts, and calls none of the program's code.
It stops at 5,000 objects, and cannot enter compiled code. All that it can do is refuse, and a function is always a way on. A name that it does not find stays the client's word.

## What an input may be

sbx only reads an input, so unlike a protected array it may be a copy, as long as that is made anew for each checksum. So strided views are packed each time, and a function may return a new array, numbers, or containers of them.
Python objects are refused, since their bytes are addresses. Texts and integers go through `repr`, because NumPy pads a text with zeros and has no type for a large integer.

A dropped or rebound array is reported to the library as an empty one. The library's own comparison then refuses on all ranks, also if one rank alone has done it.

**Tests.** `tests/bindings/python_input_checks.py`.

## The GIL

Two threads with a run each hung when their ranks reached the constructors in different orders: each rank's first thread waited in a collective call while it held the GIL.
Now every call that may wait lets go of it: constructors, destructors, plans, `protect`, `calibrate` and `traces` too. The test is `runs_on_two_threads` in the same file.

## In full, as the manual had it at 3ea2fa0d

The manual now keeps only what a user needs. These are the finer rules and the figures that it left behind.

### Inputs

A loop with a body is exact until it has [declared what its step reads](../docs/inputs.md). sbx then refuses a change of that, so it must be given the solver's own memory, and not a copy.

```c
sbx_check(sbx_input(run, "c2_dt2", c2_dt2, cells * sizeof *c2_dt2));   /* the size is in bytes */
sbx_check(sbx_follow_input(run, "sponge", &sponge, bytes));            /* whatever the pointer points to */
```

```fortran
real, allocatable, target :: c2_dt2(:, :, :), sponge(:, :, :)
integer, save, target :: source(3)

call run%input("c2_dt2", c2_dt2)
call run%input("source", source)
call run%input("sponge", sponge, follow=place_of_sponge)   ! a function that returns c_loc(sponge)
call run%input("model", c_loc(model), c_sizeof(model))     ! any type with no pointers or unset padding
```

Fortran takes a scalar or a contiguous array of numbers or logicals, with `target`. An array, and anything given by `c_loc`, must be `save` or `allocatable`.
In both languages the memory must last until `finish`. If the program may free or move it, as `move_alloc` and an assignment of another shape do, follow it. Its size stays the same.

```python
run.input("c2_dt2", c2_dt2)                       # an array that the program keeps
run.input("sponge", lambda: solver.sponge)        # whatever that name holds
run.input("source", lambda: (x, y, z, peak_hz))   # numbers
```

| A Python input that is | Is |
| --- | --- |
| A NumPy array of any type but `object`, in any order or with any strides | Taken. One that is not contiguous is copied for each checksum |
| A function | Called for each checksum. It may return such an array, also a new one, a number, a text or `None`, or lists, tuples and dicts of those |
| A number, list or tuple | Refused, since sbx cannot follow its name. Give a function |
| A temporary, such as `2 * c`, or `c.ravel()` where that copies | Refused at `solve`, `begin` or `restore` |
| An array whose name is bound anew, as in `c = 1.1 * c` | Refused as a change, even if the values are equal. A function compares only the values |

If the program still holds the old array, sbx sees such a new binding only under `solve` and `begin`, and only for the variables, attributes and items through which the solver's Python functions reach it.
A function is always safe.
