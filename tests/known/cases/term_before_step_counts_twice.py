"""A held loop adds the present field to an image in Bytes, and then steps. It is stopped and
resumed. The image must be right, or the job be refused. With `control` it is not stopped.
"""
from nodes import verdict
from starts import start

PROGRAM = """
with sbx.exit_on_error(), open_run() as run:
    run.protect_field("u", u, *where)
    protect_bytes(run, "image", image)
    run.begin(**counter(u))
    for n in range(run.steps_done(), 100):
        image += u
        run.step()
        time.sleep(0.005)
        if n == 30 and words[0] == "stop" and not control: stop()
    run.finish()
tell(int(image.max()))
"""
start(PROGRAM, "stop")
code, image = start(PROGRAM, "go")
verdict(code == 64 or image == "4950", f"exit code {code}; the image is {image}, of 4950")
