"""Spark and PyIceberg on local files, for EnginesCheck:  engines.py CATALOG TOKEN FOLDER JARS

It prints "round SUBJECT..." to have those subjects erased, and "written" when its writes during
that round have ended. It then reads a line when the round is over.
"""

import os
import shutil
import sys
from pathlib import Path

url, token, folder, jars = sys.argv[1:]
os.environ["SPARK_LOCAL_IP"] = "127.0.0.1"

import pyarrow as pa
from pyiceberg.catalog.rest import RestCatalog
from pyspark.sql import SparkSession
from pyspark.sql.functions import lit

settings = {
    "spark.driver.extraClassPath": ":".join(map(str, Path(jars).glob("*spark-runtime*.jar"))),
    "spark.driver.host": "127.0.0.1",
    "spark.local.dir": folder,
    "spark.ui.enabled": "false",
    "spark.ui.showConsoleProgress": "false",
    "spark.log.level": "ERROR",
    "spark.sql.shuffle.partitions": "2",
    "spark.sql.warehouse.dir": folder + "/spark",
    "spark.sql.extensions": "org.apache.iceberg.spark.extensions.IcebergSparkSessionExtensions",
    "spark.sql.defaultCatalog": "lake",
    "spark.sql.catalog.lake": "org.apache.iceberg.spark.SparkCatalog",
    "spark.sql.catalog.lake.type": "rest",
    "spark.sql.catalog.lake.uri": url,
    "spark.sql.catalog.lake.token": token,
    "spark.sql.catalog.lake.io-impl": "org.apache.iceberg.hadoop.HadoopFileIO",
    "spark.sql.catalog.lake.cache-enabled": "false",
}
spark = SparkSession.builder.master("local[2]").config(map=settings).getOrCreate()
catalog = RestCatalog("lake", uri=url, token=token)
TABLES = ("db.pay", "db.twin")
erased = set()


def both(sql):
    for table in TABLES:
        spark.sql(sql.replace("$table", table))


def insert(first, last):
    both(f"""INSERT INTO $table SELECT id, concat('cus-', id % 20), NULL, id % 3,
        CASE WHEN id % 11 = 0 THEN double('NaN') ELSE id / 7 END, id * -1.5, unhex(hex(id)),
        timestamp_seconds(id * 999), make_timestamp_ntz(2026, 1, 1, 0, 0, id % 60),
        map('k', array(named_struct('n', id, 's', repeat('é', id % 4)), NULL))
        FROM range({first}, {last})""")


def start_round(*subjects):
    erased.update(subjects)
    print("round", *subjects, flush=True)


def finish_round(then=lambda: None):
    print("written", flush=True)
    assert input() == "clean"
    then()
    live = "customer NOT IN (" + ", ".join(f"'{subject}'" for subject in erased) + ")"
    # The conditions make each engine prune files and row groups by the copies' statistics.
    for where in (
        "true",
        "score BETWEEN 100 AND 1e9",
        "isnan(score)",
        "cents < -900",
        "customer = 'cus-9'",
    ):
        rows = spark.sql(f"SELECT * FROM db.pay WHERE {where} ORDER BY id").collect()
        twin = spark.sql(f"SELECT * FROM db.twin WHERE {where} AND {live} ORDER BY id").collect()
        assert twin and repr(rows) == repr(twin), f"Spark reads other rows where {where}"
    for where in "true", "score > 100", "cents < -900.00", "customer = 'cus-9'":
        rows, twin = (
            catalog.load_table(name).scan(where).to_arrow().sort_by("id").to_pylist()
            for name in TABLES
        )
        twin = [row for row in twin if row["customer"] not in erased]
        assert twin and repr(rows) == repr(twin), f"PyIceberg reads other rows where {where}"


both("""CREATE TABLE $table (id bigint, customer string, generation int, day int, score double,
    cents decimal(9, 2), photo binary, at timestamp, local timestamp_ntz,
    deep map<string, array<struct<n: bigint, s: string>>>)
    USING iceberg PARTITIONED BY (day)
    TBLPROPERTIES ('write.delete.mode' = 'merge-on-read', 'write.merge.mode' = 'merge-on-read')""")
insert(0, 2000)
copies = catalog.load_table("db.twin").scan("id < 300").to_arrow()
copies = copies.set_column(0, "id", pa.array(range(9000, 9300), pa.int64()))
for name in TABLES:
    catalog.load_table(name).append(copies)
both("DELETE FROM $table WHERE id % 13 = 0")
both("ALTER TABLE $table SET TBLPROPERTIES ('write.parquet.page-version' = 'v2')")
insert(2000, 3000)
start_round("cus-1", "cus-2")
finish_round()

# Appends go on during a round, and none fails.
start_round("cus-3")
for n in range(5):
    both(f"INSERT INTO $table (id, customer, day) VALUES ({20000 + n}, 'cus-9', {n})")
finish_round()

both("""MERGE INTO $table t USING (SELECT id FROM range(100, 200)) s ON t.id = s.id
    WHEN MATCHED THEN UPDATE SET cents = 0""")
both("CALL system.rewrite_position_delete_files(table => '$table')")
both("CALL system.rewrite_data_files(table => '$table', where => 'day = 1')")
both("CALL system.rewrite_manifests('$table')")
both("CALL system.compute_table_stats('$table')")
start_round("cus-4")
finish_round()

both("CALL system.expire_snapshots(table => '$table', older_than => timestamp '2099-01-01')")
for name in TABLES:
    catalog.load_table(name).delete("customer = 'cus-8'")
start_round("cus-5", "cus-8")
finish_round()


# Streams die between the table's commit and their own, and start again after a round.
def stream_into_both():
    for name in TABLES:
        source = spark.readStream.schema("id long, customer string").json(f"file:{folder}/inbox")
        rows = source.select(
            *(
                column.name if column.name in source.columns else lit(None).cast(column.dataType)
                for column in columns
            )
        ).toDF(*columns.names)
        sink = rows.writeStream.option("checkpointLocation", f"file:{folder}/{name}.stream")
        sink.trigger(availableNow=True).toTable(name).awaitTermination()


columns = spark.table("db.pay").schema
Path(folder, "inbox").mkdir()
Path(folder, "inbox/batch.json").write_text('{"id": 30000, "customer": "cus-9"}')
stream_into_both()
for name in TABLES:
    shutil.rmtree(Path(folder, f"{name}.stream/commits"))
start_round("cus-6")
finish_round(then=stream_into_both)
spark.stop()
