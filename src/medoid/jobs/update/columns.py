"""The columns that an update's tasks get, besides CHANGED and UNCHANGED. No user's begins with a $."""

from medoid.jobs.tasks import Job

HAS_ENTRY = "$entry"
KEPT, REPRESENTATIVE = "$kept", "$representative"


def in_schema(job: Job) -> set[str]:
    return {name for name in job.schema.attributes if name.startswith("$")}
