"""Adds a required column to a table that has kept rows."""

from django.db import migrations, models


def fill_in(apps, schema_editor):
    with schema_editor.connection.cursor() as cursor:
        cursor.execute("SELECT to_regnamespace('cenotaph') IS NOT NULL")
        if cursor.fetchone()[0]:  # A developer's database is not attached.
            cursor.execute("SELECT cenotaph.carry_each_row()")
            cursor.execute("SELECT cenotaph.fill_hidden('shop_ledgerentry', 'kind', 'unknown')")
    entries = apps.get_model("shop", "LedgerEntry").objects
    entries.filter(cents__gte=0).update(kind="sale")
    entries.filter(cents__lt=0).update(kind="refund")


class Migration(migrations.Migration):
    dependencies = [("shop", "0001_initial")]

    operations = [
        migrations.AddField("ledgerentry", "kind", models.CharField(max_length=10, null=True)),
        migrations.RunPython(fill_in, migrations.RunPython.noop),
        migrations.AlterField("ledgerentry", "kind", models.CharField(max_length=10)),
    ]
