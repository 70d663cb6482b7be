# A compiled step's local array was taken for a lost output

A model that tested 0.4 found it (`compiled_step_output_taken_for_lost`). A step that Cython had compiled applied an operator into a local array, and was refused with 64 at every start.

**Cause.** [The check for outputs that are copies](bindings-dropped-data.md) counts references in a pending call. That runs only in the bytecode loop, and compiled code has used and freed its array by then.

**Fix.** An output is refused only if the line of Python that is under way names one of sbx's methods that write one, by any name. Counting references in the call cannot tell a compiled variable from a temporary.

**Test.** `outputs_that_are_copies`, with iterators as the compiled code. It now also has an alias, and a plan in a list.

**Cost.** A copy goes unseen in compiled code, or if the method comes out of a container or a call. A line that hands such a method to compiled code can still be refused.
