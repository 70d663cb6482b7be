"""Tables as NumPy, awk, Fortran and an editor leave them must give the traces of the plain CSV.

"Any usual separator or encoding will do". Each form has the same two shots. The control's forms have
one kind of separator, and a space after each #.
"""
from _lab import *

ROWS = "1,400.5,320,240\n2,410,320,240\n"
HEAD = "shot,x_m,y_m,z_m\n"
FORMS = {"savetxt with spaces": "# shot x_m y_m z_m\n" + ROWS.replace(",", " "),
         "a row left out by # and a space": HEAD + "# 3,420,320,240\n" + ROWS} if IS_CONTROL else {
    "a typed header over rows with tabs": "shot x_m y_m z_m\n" + ROWS.replace(",", "\t"),
    "savetxt with tabs": "# shot x_m y_m z_m\n" + ROWS.replace(",", "\t"),
    "columns lined up with tabs": "shot\tx_m\t\ty_m\tz_m\n1\t400.50000\t320\t240\n2\t410\t\t320\t240\n",
    "a comment that names the columns": "# Columns: shot x_m y_m z_m\n" + HEAD + ROWS,
    "a row left out by #": HEAD + "#3,420,320,240\n" + ROWS,
    "Fortran's D format": "shot x_m y_m z_m\n1 4.005D+02 3.2D+02 2.4D+02\n2 4.1D+02 3.2D+02 2.4D+02\n"}


def traces(name, text):
    (work / "shots.csv").write_text(text)
    done = call(*wave(name, "compress=off", "checkpoint_copies=1"), must_pass=False)
    if done.returncode != 0:
        return print(f"{name}: {done.stdout.strip()}")
    return [path.read_bytes() for path in sorted((work / name).glob("shot_*/traces.sgy"))]


write_survey(2, steps=20)
plain = traces("plain", HEAD + ROWS)
failed = sum(traces(name, text) != plain for name, text in FORMS.items())
verdict(len(plain) == 2 and failed == 0, f"{failed} of {len(FORMS)} forms are refused or misread")
