# Python kept every plan until its run ended

A model that tested 0.4 found it (`plans_are_never_freed`). The 4,096th plan was refused, though the program had dropped the others.

**Cause.** Plain plans lay in a list of the session's, while FFTs and operators were lent.

**Fix.** They are lent too, and a started exchange holds its plan. C and Fortran have no call that frees a plan, and so keep the limit.

**Test.** `dropped_plans` in `tests/bindings`.
