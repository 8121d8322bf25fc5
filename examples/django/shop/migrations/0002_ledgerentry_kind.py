"""Adds a required column to a table that has kept rows."""

from django.db import migrations, models


def fill_in(apps, schema_editor):
    entries = apps.get_model("shop", "LedgerEntry").objects
    entries.filter(cents__gte=0).update(kind="sale")
    entries.filter(cents__lt=0).update(kind="refund")


def if_attached(call):
    """A developer's database has no such function."""
    block = f"DO $$ BEGIN IF to_regnamespace('cenotaph') IS NOT NULL THEN PERFORM {call}; END IF; END $$"
    return migrations.RunSQL([block], migrations.RunSQL.noop)


class Migration(migrations.Migration):
    dependencies = [("shop", "0001_initial")]

    operations = [
        migrations.AddField("ledgerentry", "kind", models.CharField(max_length=10, null=True)),
        if_attached("cenotaph.carry_each_row()"),
        migrations.RunPython(fill_in, migrations.RunPython.noop),
        if_attached("cenotaph.fill_hidden('shop_ledgerentry', 'kind', 'unknown')"),
        migrations.AlterField("ledgerentry", "kind", models.CharField(max_length=10)),
    ]
