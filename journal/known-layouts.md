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

## In full, as the manual had it at 3ea2fa0d

The manual now keeps only what a user needs. These are the finer rules and the figures that it left behind.

### Fields that may be spectra

Which wavenumbers a rank holds depends on the ranks, their machines and their boxes. A spectrum that is protected as a plain field
would come back shuffled once those change. Its size does not tell it from a complex field in space, and neither do its values.

This concerns only a run that has called an [`Fft`](../docs/fft.md)'s `forward`, `backward`, `indices` or `wavenumbers`, in any of its starts. Operators do not count.
And it concerns only a plain field of a spectrum's size: one whose number of reals is, on every rank, a multiple of the number of that rank's modes.

| That field is | Do this | It resumes on |
| --- | --- | --- |
| A spectrum | Protect `fft.as_field("name", spectrum)` | Any ranks |
| In space, and `forward` reads that very memory or `backward` writes it | Nothing | Any ranks |
| In space, but only copies of it are transformed, or nothing of it | Set `in_space` | Any ranks |
| In space at each checkpoint, but also given to a transform as the spectrum | Set `in_space` | Any ranks |
| Anything else | sbx warns at the first save | Only the same ranks, machines and boxes |

```cpp
run.protect(Field<double>{.name = "image", .values = as_reals(image), .grid = as_reals(grid),
                          .box = as_reals(box), .is_complex = true, .in_space = true});
```

In Python that is `protect_field(..., in_space=True)`. It is your word that the values lie over the field's box.

A resume on other wavenumbers is refused with `bad_input` and the field's name, and changes no checkpoint.
If the field is in space, set `in_space` and give the command again. If it is a spectrum, go back to the ranks that saved it.

- Only transforms after the restore count, and an array with several components is known once each has been transformed. The store remembers that for later starts.
- Do not overwrite a transformed field with its own spectrum, as in `psi[...] = spectrum`. sbx sees that only if one of the next start's first 64 transforms is a `backward` of that spectrum, or of its product with a real or imaginary symbol or a phase.
- A store from before 0.5 does not say which fields are in space. On other wavenumbers, each such field needs `in_space` unless the start's first step transforms it. A finished run takes no step, and so needs the line.
