"""Erases customers from an Iceberg table. Spark and PyIceberg know nothing of Cenotaph.

Every write also goes to a plain twin table, and all the rows of the two are compared.
"""

import io
import json
import os
import subprocess
import sys
import time
from pathlib import Path

cenotaph_path, work, port, jars = (
    sys.argv[1],
    Path(sys.argv[2]),
    int(sys.argv[3]),
    Path(sys.argv[4]),
)
os.environ.update(
    AWS_EC2_METADATA_DISABLED="true", SPARK_LOCAL_IP="127.0.0.1", PYSPARK_PYTHON=sys.executable
)

import pyarrow as pa
import pyarrow.fs
import pyarrow.parquet
from pyiceberg.catalog.rest import RestCatalog
from pyspark.sql import SparkSession

CATALOG, S3 = f"http://127.0.0.1:{port + 1}", f"http://127.0.0.1:{port}"
KEY, SECRET, REGION = "example-key", "example-secret", "us-east-1"
CLIENT = {
    "uri": CATALOG,
    "s3.endpoint": S3,
    "s3.access-key-id": KEY,
    "s3.secret-access-key": SECRET,
    "s3.region": REGION,
    "client.region": REGION,
    "s3.path-style-access": "true",
}
TABLES = ("db.payments", "db.twin")


def step(text):
    print(f"\n== {text}", flush=True)


def cenotaph(*words, show=True, codes=(0,)):
    done = subprocess.run(
        [cenotaph_path, *words, "--dir", work / "cluster"],
        stdout=subprocess.PIPE,
        text=True,
        timeout=240,
    )
    if show or done.returncode not in codes:
        print(done.stdout, end="", flush=True)
    assert done.returncode in codes, f"cenotaph {' '.join(words)} exited with {done.returncode}"
    return done.stdout


def await_status(subject, text):
    for _ in range(240):
        status = cenotaph("status", subject, show=False, codes=range(9))
        if text in status:
            return
        time.sleep(0.5)
    raise AssertionError(f"The status never said {text}: {status}")


def add_store(*options, **more):
    settings = {
        "catalog": CATALOG,
        "s3": {"endpoint": S3, "region": REGION, "access_key": KEY, "secret_key": SECRET},
        "tables": {"db.payments": {"subject": "customer", "generation": "generation"}},
    }
    (work / "lake.json").write_text(json.dumps(settings | more))
    kind = "--kind iceberg --level counted".split()
    cenotaph("store", "add", "lake", *kind, *options, "--settings-file", str(work / "lake.json"))


def start_spark():
    settings = {
        "spark.driver.extraClassPath": ":".join(map(str, jars.glob("*.jar"))),
        "spark.driver.host": "127.0.0.1",
        "spark.driver.port": port + 10,
        "spark.blockManager.port": port + 14,
        "spark.local.dir": work,
        "spark.ui.enabled": "false",
        "spark.ui.showConsoleProgress": "false",
        "spark.log.level": "ERROR",
        "spark.sql.shuffle.partitions": 2,
        "spark.sql.warehouse.dir": work / "spark",
        "spark.sql.extensions": "org.apache.iceberg.spark.extensions.IcebergSparkSessionExtensions",
        "spark.sql.defaultCatalog": "lake",
        "spark.sql.catalog.lake": "org.apache.iceberg.spark.SparkCatalog",
    }
    lake = {
        "type": "rest",
        "io-impl": "org.apache.iceberg.aws.s3.S3FileIO",
        "cache-enabled": "false",
        **CLIENT,
    }
    settings |= {f"spark.sql.catalog.lake.{name}": value for name, value in lake.items()}
    return (
        SparkSession.builder.master("local[2]")
        .config(map={k: str(v) for k, v in settings.items()})
        .getOrCreate()
    )


def spark_writes(sql):
    for table in TABLES:
        spark.sql(sql.replace("$table", table))


def python_appends(*rows):
    for name in TABLES:
        table = catalog.load_table(name)
        table.append(pa.Table.from_pylist(list(rows), schema=table.schema().as_arrow()))


def compare(dead):
    """Both engines must read exactly the twin's rows, less those that the condition picks."""
    live = spark.sql(f"SELECT * FROM db.twin WHERE ({dead}) IS NOT TRUE ORDER BY id").collect()
    assert spark.sql("SELECT * FROM db.payments ORDER BY id").collect() == live, (
        "Spark reads other rows"
    )
    ids = {row.id for row in live}
    payments, twin = (
        catalog.load_table(name).scan().to_arrow().sort_by("id").to_pylist() for name in TABLES
    )
    assert payments == [row for row in twin if row["id"] in ids], "PyIceberg reads other rows"
    print(f"Spark and PyIceberg read the same {len(live)} live rows as in the twin")


def rows_in_files(customer):
    """Looks into every Parquet object in the table's folder, whether or not a snapshot has it."""
    s3 = pyarrow.fs.S3FileSystem(
        access_key=KEY, secret_key=SECRET, region=REGION, endpoint_override=S3
    )
    folder = catalog.load_table("db.payments").location().removeprefix("s3://")
    rows = 0
    for file in s3.get_file_info(pyarrow.fs.FileSelector(folder, recursive=True)):
        if file.path.endswith(".parquet"):
            with s3.open_input_file(file.path) as stream:
                content = pyarrow.parquet.ParquetFile(io.BytesIO(stream.read())).read()
            rows += sum(row.get("customer") == customer for row in content.to_pylist())
    return rows


step("Spark and PyIceberg fill a table, and Spark updates some rows with position deletes")
catalog = RestCatalog("lake", **CLIENT)
catalog.create_namespace("db")
spark = start_spark()
spark_writes("""CREATE TABLE $table (id bigint, customer string, generation bigint, day int,
    cents decimal(12, 2), note struct<text: string, tags: array<string>>, at timestamp)
    USING iceberg PARTITIONED BY (day) TBLPROPERTIES ('write.update.mode' = 'merge-on-read')""")
spark_writes("""INSERT INTO $table SELECT id, concat('cus-', id % 50), NULL, id % 3, id / 100,
    named_struct('text', concat('note ', id), 'tags', array('a', NULL)), timestamp_seconds(id) FROM range(3000)""")
python_appends(
    {"id": 5001, "customer": "cus-1", "day": 1}, {"id": 5002, "customer": "cus-2", "day": 1}
)
spark_writes("UPDATE $table SET cents = cents + 1 WHERE id % 7 = 0")
assert rows_in_files("cus-1") > 60

step("The table joins the cluster, and a Spark stream follows it")
add_store(keep_snapshots_s=3600)
streamed = []
stream = (
    spark.readStream.option("streaming-skip-overwrite-snapshots", "true")
    .table("db.payments")
    .writeStream.option("checkpointLocation", str(work / "stream"))
    .foreachBatch(lambda batch, _: streamed.extend(row.id for row in batch.collect()))
    .start()
)
stream.processAllAvailable()

step("A round rewrites the table without cus-1, and keeps the old snapshots for a while")
cenotaph("erase", "cus-1", "--yes")
cenotaph("store", "round", "lake")
await_status("cus-1", "the expiry of the old snapshots")
compare(dead="customer = 'cus-1'")
streamed.clear()
stream.processAllAvailable()

step("Once their time is up, no file has a row of cus-1")
add_store("--new-address", keep_snapshots_s=0)
await_status("cus-1", "is settled")
compare(dead="customer = 'cus-1'")
assert rows_in_files("cus-1") == 0

step("A stale job writes cus-1 again. The erasure turns partial until the next round")
python_appends(
    {"id": 5003, "customer": "cus-1", "day": 2}, {"id": 5004, "customer": "cus-3", "day": 2}
)
stream.processAllAvailable()
stream.stop()
assert sorted(streamed) == [5003, 5004], "The stream must get new rows, and no rewritten ones"
await_status("cus-1", "is partial")
cenotaph("status", "cus-1", codes=range(9))
cenotaph("store", "round", "lake", "--wait")
await_status("cus-1", "is settled")
compare(dead="customer = 'cus-1'")
assert rows_in_files("cus-1") == 0

step("The certificate verifies with no cluster")
cenotaph("certificate", "cus-1", "-o", str(work / "certificate.json"))
(work / "key.pem").write_text(cenotaph("public-key", show=False))
subprocess.run(
    [cenotaph_path, "verify", work / "certificate.json", "--key", work / "key.pem"], check=True
)

step("cus-1 returns, and a round spares the new rows. Spark goes on merging and compacting")
cenotaph("reopen", "cus-1")
spark_writes("""MERGE INTO $table t USING (SELECT * FROM VALUES (2, 'cus-2', NULL), (6000, 'cus-1', 3)
      AS v(id, customer, generation)) s
    ON t.id = s.id WHEN MATCHED THEN UPDATE SET cents = 0
    WHEN NOT MATCHED THEN INSERT (id, customer, generation, day) VALUES (s.id, s.customer, s.generation, 1)""")
spark_writes(
    "CALL system.rewrite_data_files(table => '$table', options => map('rewrite-all', 'true'))"
)
cenotaph("erase", "cus-2", "--yes")
cenotaph("store", "round", "lake", "--wait")
compare(dead="customer = 'cus-2' OR (customer = 'cus-1' AND generation IS NULL)")
assert (rows_in_files("cus-1"), rows_in_files("cus-2")) == (1, 0)
spark.stop()
