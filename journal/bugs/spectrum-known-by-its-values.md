# A field's kind was guessed from its boxes alone

A model that tested 0.4 found both sides. In `spectrum_with_the_ffts_boxes` a spectrum was protected with the FFT's grid and boxes, reached `backward` only as a copy, and came back shuffled on other ranks with code 0.
In `flat_field_taken_for_spectrum` a flattened field in space was refused there, since the FFT saw only `2 * field`.

**Cause.** A protected array was tied to a transform's only by its address.

**Fix.** On a layout that the checkpoint does not list, the values are compared too. One array is derived from another if the factors between them are all of one size, or all real or imaginary, while the values vary in just that respect.
Twelve such pairs to 1e-5 are no chance. A field from which one of the first 64 `backward` calls derives its spectrum is refused, whatever its boxes. One from which the first `forward` derives its field is in space.

A store of 0.3 lists no layouts, and only its number of ranks was compared. Now its number of machines is too (`SpectrumAsABox.IsRefusedOnOtherMachinesIfTheStoreListsNoLayout`).

**An option that lost.** A step that begins with `backward` usually has a spectrum as its state. But so begins one with a random forcing.

**Tests.** `SpectrumAsABox.OnTheFftsOwnBoxesIsKnownByItsValues` and `FieldOfASpectrumsSize.ThatIsFlatResumesIfAWindowedCopyIsTransformed`.

**Cost.** After such a resume, a small reduction for each field in each of those calls.

**Open.** Boxes and values are all that sbx sees. A spectrum on the FFT's boxes that is only summed into, or mixed with others before `backward`, still looks like a field in space. A flattened field that the first call does not transform is still refused.

**No fix is possible for those two.** A model ran `summed_spectrum_is_shuffled` beside a twin that adds a pattern in space, chosen to be the shuffled spectrum. The two make the same calls of sbx's FFT and run,
and their exported states were equal. On other ranks the twin must get its values by their boxes, and the first must not. The same twin exists for a flattened field and a flattened spectrum (`flat_image_taken_for_spectrum`), where sbx takes the safe side.
A layout of spectra that does not depend on the ranks would mend both, but `indices` is documented and a rank's part is no box.

**Since 0.5** the program says which it is, and that closes both: see [known-layouts.md](../known-layouts.md).
