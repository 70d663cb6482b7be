# Bytes are copies or shares by declaration

## The problem

Two scripts ended with exit code 0 and a wrong mean.

- Four ranks counted their own samples, and equal boxes gave equal counts. The `load` replaced. On two ranks, sbx took the equal shares for copies of one value, and half the samples were lost.
- Two ranks counted the terms of an image. On three ranks, the new one got nothing and kept the count of step 0.

The stores of the two programs look alike: the same bytes on every rank, and a `load` that replaces. One needs a sum and the other a broadcast. So no test of the bytes or of the `load` can tell them apart.

## Options

| Option | Result |
| --- | --- |
| Refuse equal bytes on other ranks | Right, but a counter could never resume there. An earlier attempt broke seven sound tests |
| Broadcast equal bytes to new ranks | Mends the second script, and makes the first wrong on more ranks too |
| Ask only if the saved bytes are equal | A record with a share and a counter differs between the ranks, and new ranks would still lack the counter |
| Refuse undeclared bytes at the first start | It is the earliest, but stops every program with `Bytes`, also those that never change their ranks |
| **Ask whenever the ranks or the boxes have changed** | Chosen. The line is not stored, so old stores resume once it is added |

Two cases need no line, since both answers do the same: bytes that are still what every rank had before the restore, and bytes that only rank 0 of several has.
Each declaration is tested as far as it can be. Copies must have been equal. A share's `load` must not replace, which the probe now also finds for equal shares.

## What went

The same line says that the bytes have no tie to a box. So the guess by size went (`checkpoint/shares`, 146 lines): whether the bytes could cover a box or a face, or the whole grid, and how much of them was filled.
It had [misled both ways](bugs/sizes-of-bytes-misled.md), and it let small or equal shares of a box through. Undeclared bytes are now refused on other boxes whatever their size.

## The cost

A sound program with a counter or a sum, which resumed after a lost machine before, now ends with 64 until it has the line. A `load` that replaces only a part of bytes whose size varies is still not seen.

## A share that shots hand on

No `load` could resume one on fewer ranks. One that adds counts the earlier shots twice, and one that replaces loses shares. sbx cannot make an empty sum of bytes that it does not understand, so `Bytes::clear` does.
A second callback that adds, beside a `load` that replaces, would not do: a rank that gets no share would keep its part of the earlier shots' sum.

## In full, as the manual had it at 3ea2fa0d

The manual now keeps only what a user needs. These are the finer rules and the figures that it left behind.

### Other ranks or boxes

After a lost machine a job may have fewer ranks, and `decompose` may give them other boxes. So say with `per_rank` what each rank holds. In C and Fortran, call `set_per_rank` after `protect_memory`.

| `per_rank` | Each rank holds | On other ranks or boxes |
| --- | --- | --- |
| `copy` | The same value, such as a count of terms | Every rank loads it once. It is refused if the saved ranks differed |
| `share` | A term of a sum or a part of a list, with no tie to its box | Rank `r`'s bytes go to rank `r` modulo the number of ranks. New ranks keep what they had |
| Not set | | It is refused, and goes on once you add the line. A job under sbx's launcher is warned at its start. Bytes that all ranks began with and have not changed need none, and nor do those that only rank 0 of several has |

On fewer ranks, `load` must combine the shares. One that replaces is refused, and so is `protect_memory`. To find out, sbx may call `load` with what `save` gave before the restore.
Protect copies and shares apart. `fits_any_box` gives each rank its own bytes back on as many ranks, whatever its box. A note fits any.
