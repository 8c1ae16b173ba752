"""Tables of Lance, Delta and Iceberg, written by their own libraries and behind one interface."""

import base64
import json
import struct
import uuid
import zlib
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

_TO_Z85 = str.maketrans(
    "0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz!#$%&()*+-;<=>?@^_`{|}~",
    "0123456789abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ.-:+=^!/*?&<>()[]{}@%$#",
)


def points(ids, v=0, **columns):
    """A row's vector depends on its ID and on `v`."""
    ids = list(ids)
    vectors = [np.random.default_rng([each, v]).normal(size=8).astype("f4") for each in ids]
    own = {"id": pa.array(ids, pa.int64()), "emb": pa.array(vectors, pa.list_(pa.float32()))}
    return pa.table(own | {"v": pa.array([v] * len(ids), pa.int64())} | columns)


class Lance:
    def __init__(self, path, rows, **options):
        import lance

        self.path, self.library, self.options = str(path), lance, options
        lance.write_dataset(rows, self.path, **options)

    def open(self):
        return self.library.dataset(self.path, storage_options=self.options.get("storage_options"))

    def append(self, rows):
        self.library.write_dataset(rows, self.open(), mode="append")

    def overwrite(self, rows):
        self.library.write_dataset(rows, self.open(), mode="overwrite")

    def delete(self, where):
        self.open().delete(where)

    @property
    def version(self):
        return str(self.open().version)

    def read(self):
        return self.open().to_table()

    def repeat_fragment_id(self):
        """Its third fragment gets the second's, as earlier releases of Lance allowed."""
        earlier = set(Path(self.path).glob("_versions/*.manifest"))
        self.open().update_config({"owner": "search"})
        (manifest,) = set(Path(self.path).glob("_versions/*.manifest")) - earlier
        data, name = bytearray(manifest.read_bytes()), self.open().get_fragment(2).data_files()[0].path
        data[data.rindex(b"\x08\x02\x12", 0, data.rindex(name.encode())) + 1] = 1
        manifest.write_bytes(data)
        assert [each.fragment_id for each in self.open().get_fragments()] == [0, 1, 1]


def _z85(data):
    return base64.b85encode(data, pad=True).decode().translate(_TO_Z85)


def _bitmap(rows):
    from pyroaring import BitMap64

    return struct.pack("<I", 1681511377) + BitMap64(rows).serialize()


def inline_vector(rows):
    data = _bitmap(rows)
    return {
        "storageType": "i",
        "pathOrInlineDv": _z85(data),
        "sizeInBytes": len(data),
        "cardinality": len(rows),
    }


class Delta:
    def __init__(self, path, rows, **options):
        import deltalake

        self.path, self.library, self.options = str(path), deltalake, options
        deltalake.write_deltalake(self.path, rows, **options)

    def open(self):
        return self.library.DeltaTable(self.path, storage_options=self.options.get("storage_options"))

    def append(self, rows, **options):
        self.library.write_deltalake(self.open(), rows, mode="append", **options)

    def overwrite(self, rows):
        self.library.write_deltalake(self.open(), rows, mode="overwrite")

    def delete(self, where):
        self.open().delete(where)

    @property
    def version(self):
        return str(self.open().version())

    def read(self):
        return pa.table(self.open().scan())

    def commit(self, *actions):
        log = Path(self.path, "_delta_log", f"{int(self.version) + 1:020}.json")
        log.write_text("\n".join(map(json.dumps, actions)))

    def with_sidecar(self, path_of=lambda sidecar: sidecar.name):
        """A checkpoint of the second kind in place of its log. delta-rs writes no sidecars."""
        features = {"readerFeatures": ["v2Checkpoint"], "writerFeatures": ["v2Checkpoint"]}
        protocol = {"protocol": {"minReaderVersion": 3, "minWriterVersion": 7, **features}}
        self.open().create_checkpoint()
        log = Path(self.path, "_delta_log")
        (sidecar := log / "_sidecars/a.parquet").parent.mkdir()
        pq.write_table(
            pq.read_table(next(log.glob("*.checkpoint.parquet")), columns=["add"]).drop_null(), sidecar
        )
        (table,) = (line for line in (log / f"{0:020}.json").read_text().splitlines() if "metaData" in line)
        self.commit(protocol)
        (log / f"{0:020}.json").unlink()
        (log / "_last_checkpoint").unlink()
        next(log.glob("*.checkpoint.parquet")).unlink()
        facts = {"sizeInBytes": sidecar.stat().st_size, "modificationTime": 0, "path": path_of(sidecar)}
        actions = [{"checkpointMetadata": {"version": 1}}, protocol, json.loads(table), {"sidecar": facts}]
        (log / f"{1:020}.checkpoint.{uuid.uuid4()}.json").write_text("\n".join(map(json.dumps, actions)))
        return self

    def first_add(self):
        lines = Path(self.path, "_delta_log", f"{0:020}.json").read_text().splitlines()
        return next(each["add"] for each in map(json.loads, lines) if "add" in each)

    def hide(self, rows, storage="u"):
        """In its first file, by a deletion vector, as Spark does. delta-rs writes none."""
        data, name = _bitmap(rows), uuid.uuid4()
        (file := Path(self.path, "ab", f"deletion_vector_{name}.bin")).parent.mkdir(exist_ok=True)
        file.write_bytes(b"\1" + struct.pack(">I", len(data)) + data + struct.pack(">I", zlib.crc32(data)))
        vector = inline_vector(rows)
        if where := {"u": "ab" + _z85(name.bytes), "p": file.absolute().as_uri()}.get(storage):
            vector |= {"storageType": storage, "pathOrInlineDv": where, "offset": 1}
        features = {"readerFeatures": ["deletionVectors"], "writerFeatures": ["deletionVectors"]}
        self.commit(
            {"protocol": {"minReaderVersion": 3, "minWriterVersion": 7, **features}},
            {"remove": {"path": (add := self.first_add())["path"], "dataChange": True}},
            {"add": add | {"deletionVector": vector}},
        )


def delta_commit(path, *actions, mapping="none"):
    """By hand, with all that each action requires. A `protocol` brings the table's metadata."""
    marks = (
        {"delta.columnMapping.id": 1, "delta.columnMapping.physicalName": "col-1"}
        if mapping != "none"
        else {}
    )
    fields = [
        {"name": name, "type": "string", "nullable": True, "metadata": marks}
        for name in ["id", "lang"][: 2 - bool(marks)]
    ]
    parted = [key for each in actions for key in each.get("add", {}).get("partitionValues", ())]
    table = {"id": "t", "format": {"provider": "parquet", "options": {}}, "partitionColumns": parted}
    table |= {"schemaString": json.dumps({"type": "struct", "fields": fields})}
    table |= {"configuration": {"delta.columnMapping.mode": mapping}}
    defaults = {
        "add": {"partitionValues": {}, "size": 1, "modificationTime": 0, "dataChange": True},
        "remove": {"dataChange": True},
    }
    lines = []
    for kind, facts in (pair for each in actions for pair in each.items()):
        if kind == "protocol" and facts:
            features = facts.get("readerFeatures")
            facts = facts | (
                {"minWriterVersion": 7, "writerFeatures": features} if features else {"minWriterVersion": 5}
            )
            lines.append({"metaData": table})
        lines.append({kind: facts and defaults.get(kind, {}) | facts})
    Path(path).parent.mkdir(parents=True, exist_ok=True)
    Path(path).write_text("\n".join(map(json.dumps, lines)))


class Iceberg:
    def __init__(self, path, rows, storage_options=None, has_catalog=False, **properties):
        """Unless it `has_catalog`, its metadata is named as that of a table which is only a folder."""
        from pyiceberg.catalog.sql import SqlCatalog

        if not has_catalog:
            properties["write.py-location-provider.impl"] = "tests.support.iceberg_names.Numbered"
        self.path = str(path)
        self.catalog = SqlCatalog("test", uri="sqlite://", **storage_options or {})
        self.catalog.create_namespace("a")
        location = self.path if "://" in self.path else f"file://{Path(path).absolute()}"
        self.catalog.create_table("a.t", rows.schema, location=location, properties=properties).append(rows)

    def open(self):
        return self.catalog.load_table("a.t")

    def append(self, rows):
        self.open().append(rows)

    def overwrite(self, rows):
        self.open().overwrite(rows)

    def delete(self, where):
        self.open().delete(where)

    @property
    def version(self):
        return str(self.open().current_snapshot().snapshot_id)

    def read(self):
        return self.open().scan().to_arrow()

    def hide(self, rows, content="POSITION_DELETES"):
        """In its only file, by a file of deletes, as Spark does. PyIceberg writes none."""
        from pyiceberg import manifest as m
        from pyiceberg.typedef import Record

        class Deletes(m.ManifestWriterV2):
            def content(self):
                return m.ManifestContent.DELETES

            @property
            def _meta(self):
                return super()._meta | {"content": "deletes"}

        (task,) = (table := self.open()).scan().plan_files()
        listed = pa.table({"file_path": [task.file.file_path] * len(rows), "pos": rows})
        pq.write_table(listed, path := f"{self.path}/data/deletes.parquet")
        facts = {"file_path": path, "file_format": m.FileFormat.PARQUET, "partition": Record()}
        facts |= {"record_count": len(rows), "file_size_in_bytes": Path(path).stat().st_size}
        file = m.DataFile.from_args(content=m.DataFileContent[content], **facts)
        with table.transaction() as change, change.update_snapshot().fast_append() as update:
            output = table.io.new_output(f"{self.path}/metadata/deletes.avro")
            with Deletes(table.spec(), table.schema(), output, update.snapshot_id, "null") as writer:
                status = m.ManifestEntryStatus.ADDED
                writer.add(
                    m.ManifestEntry.from_args(status=status, snapshot_id=update.snapshot_id, data_file=file)
                )
            earlier = update._existing_manifests()
            update._existing_manifests = lambda: [*earlier, writer.to_manifest_file()]


each_kind = pytest.mark.parametrize("kind", [Lance, Delta, Iceberg])
