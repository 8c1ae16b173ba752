"""The columns that an update's tasks get beside the attributes. No user's column begins with a $."""

from medoid.jobs.tasks import Job

UNCHANGED = "$unchanged"
"""True if the row is there now as it was when it was judged, and else null."""
HAS_ENTRY = "$entry"
KEPT, REPRESENTATIVE = "$kept", "$representative"


def in_schema(job: Job) -> set[str]:
    return {name for name in job.schema.attributes if name.startswith("$")}
