# A compiled step's local array was taken for a lost output

A model that tested 0.4 found it (`compiled_step_output_taken_for_lost`). A step that Cython had compiled applied an operator into a local array, and was refused with 64 at every start.

**Cause.** [The check for outputs that are copies](bindings-dropped-data.md) counts references in a pending call. That runs only in the bytecode loop, and compiled code has used and freed its array by then.

**Fix.** An output is refused only if the line of Python that is under way names one of sbx's methods that write one, by any name. Counting references in the call cannot tell a compiled variable from a temporary.

**Test.** `outputs_that_are_copies`, with iterators as the compiled code. It now also has an alias, and a plan in a list.

**That fix missed a copy** (`output_copy_through_table`, from a model that tested it). `operators["laplacian"](u, out.ravel())` names no method, and its result was lost with code 0.
A call of an item or of a result now counts as sbx's. The same test has both.

**Cost.** A copy goes unseen in compiled code, and before Python 3.11 also if the method comes out of a container or a call. Compiled code can still be refused if it is called in that way, or the line hands it such a method.
