# The twin missed a mode at one node, by chance

**How it showed.** The prices got another draw of noise, and `Pricing.FindsRoundOffThatGrowsAtOneNode` failed. Of 13 draws, 4 were caught at the start,
5 by the twin, and 4 not at all. Those ended with 0, at 0.8 to 1.1 times the tolerance. The test had passed on a lucky draw.

**Cause.** One mode's share of a kick is the square of one random number, so it is often tiny. The twin allows for that in a rebound, but let a rise
as the square of the age by, for a CPML, whose modes are many.

**Fix.** A twin fails if it is still rising at its end, and one node has over a 64th of an array's sum of squares. All of 20 draws are now caught.
A share so small that the twin has not yet turned upward at `1.25 T` would still be missed.
