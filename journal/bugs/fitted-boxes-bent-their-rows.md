# Fitted boxes bent their rows, and sent four times the bytes

**Found by** a model tester, with `fitted_boxes_lose_the_star`.

**How it showed.** On 8 machines of 4 ranks and a grid of 209 x 206, one slow machine at the start gave fitted boxes. The busiest rank then sent 4.7 times the bytes of even boxes, and a step took 2.5 times as long. The main job could meet it on 500 machines.

**Cause.** `recut` stretched a machine's boxes from its even block to its new one. Even blocks differ by a plane, so two machines in one new row rounded their inner cuts differently.
The ranks' boxes then formed no mesh, and a machine's ranks could not act as [one block](../a-machine-as-one-block.md).

**Fix.** A machine's new block is cut into even parts, so the cuts depend only on the new row or column. It costs nothing. The script now reads 1.1 times the bytes. On 215 x 203 with another machine slowed, it went from 3.8 to 1.1.

**Test.** `FittedBoxes.LieInStraightRowsAndColumns`. Without the fix, 29 of its 30 draws bend.
