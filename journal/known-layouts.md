# A field moves to other ranks only if its layout is known

## The problem

0.4 took a plain field for one in space if it had the FFT's grid and boxes, or if the first `forward` saw a multiple of it.
So `summed_spectrum_is_shuffled` gave a wrong spectrum on other ranks with exit code 0, and the sound `flat_image_taken_for_spectrum` was refused with no way on.
[Each has a twin that makes the same calls](bugs/spectrum-known-by-its-values.md), so no better guess exists.

## The rule

A field of a spectrum's size is in space if the program says so, or if transforms have taken all its memory as their field and none as their spectrum.
The record keeps those names, and whether any start has used the wavenumbers. So the warning comes at the first save, and the refusal at the restore, before any step.
The two tests that vouched for a field by its boxes or its values are deleted. The one that knows a spectrum by its values stays, since it can only refuse.

| Narrower than first planned | The program that it would have passed |
| --- | --- |
| All of the field's memory | Two components in one array, of which only the first is in space |
| Never as a spectrum | Buffers that take turns, or a transform in place |
| Only after the restore | `psi[...] = forward(psi)` for the initial state |
| A declaration is not stored | One that sets `in_space` by mistake, and takes it out again |

`wavenumbers` counts as a use too. The bindings and `Fft::plan` asked for those on their own, which would have warned every program that uses only operators. They now ask only if the program does.

## Stores of 0.4

They list no fields. Nothing here was timed: each option costs a few small reductions.

| Option | Why not, or why |
| --- | --- |
| Judge them by 0.4's tests, and adopt the result at the first save | That keeps the guesses, and a summed spectrum in such a store is shuffled and then recorded as sound |
| Refuse every such field at the restore | Ends every split-step solver that moves, though its first step shows its field |
| **Let the first step show it** | A field that the step transforms moves with no new line. Any other needs `in_space`, as it would in a new store. The cost is that line for a finished run too, which takes no step |

`tests/release/test_spectra_of_0_4.py` has each case, on stores that 0.4 wrote.

## What is left

A program may still overwrite a transformed field with a spectrum after the restore. That is refused on other ranks only if an early `backward` shows the values.
A part of a spectrum, such as its low modes, has another size and is not seen.

A store of 0.4 whose run *began* with a spectrum never reached its first step on other ranks. Its initial state differed, and it was called another problem, to be removed. If the comparison fails while a field is in doubt, the refusal now names that field.
