"""django_shop.py URL STEP: runs one of a shop's migrations with Django, and then writes through its models.

Step 1 also runs the migrations of Django's own applications.
"""

import random
import sys
import uuid
from datetime import UTC, date, datetime, timedelta
from decimal import Decimal
from urllib.parse import urlsplit

import django
from django.conf import settings
from django.contrib.postgres import fields, operations
from django.core.management import call_command
from django.db import connection, migrations, models

url, step = urlsplit(sys.argv[1]), int(sys.argv[2])
database = {
    "NAME": url.path[1:],
    "USER": url.username,
    "PASSWORD": url.password,
    "HOST": url.hostname,
    "PORT": url.port,
}
settings.configure(
    DATABASES={"default": {"ENGINE": "django.db.backends.postgresql", **database}},
    INSTALLED_APPS=[f"django.contrib.{app}" for app in ("auth", "contenttypes", "sessions", "sites", "postgres")],
    USE_TZ=True,
)
django.setup()

NAMES = ["Århus", "amy", "Zed", "München", "MÜLLER", "müller", "o'neil", "O Neil", "école", "_x", "10", "9", "a-b"]
EMAILS = ["ann@x.com", "Ann@X.com", "bob@x.com", "Éva@x.com", "éva@x.com"]
STEPS = [
    [
        operations.HStoreExtension(),
        operations.CreateCollation("caseless", "und-u-ks-level2", provider="icu", deterministic=False),
        migrations.CreateModel(
            "Customer",
            [
                ("id", models.AutoField(primary_key=True)),
                ("name", models.CharField(max_length=20, db_index=True)),
                ("email", models.CharField(max_length=50, db_collation="caseless")),
                ("address", models.GenericIPAddressField(null=True)),
                ("tags", fields.ArrayField(models.TextField(), default=list)),
                ("extras", fields.HStoreField(null=True)),
                ("profile", models.JSONField(default=dict)),
            ],
        ),
        migrations.CreateModel(
            "Order",
            [
                ("id", models.AutoField(primary_key=True)),
                ("customer", models.ForeignKey("shop.Customer", models.CASCADE)),
                ("token", models.UUIDField(default=uuid.uuid4)),
                ("total", models.DecimalField(max_digits=8, decimal_places=2)),
                ("note", models.TextField(null=True)),
                ("placed", models.DateTimeField()),
                ("wait", models.DurationField()),
                ("window", fields.DateTimeRangeField(null=True)),
                ("seats", fields.ArrayField(fields.ArrayField(models.IntegerField()), null=True)),
            ],
        ),
    ],
    [
        migrations.AddField("Order", "status", models.CharField(max_length=10, default="new")),
        migrations.AddField("Order", "stay", fields.DateRangeField(null=True)),
        migrations.CreateModel(
            "Product",
            [
                ("code", models.SlugField(primary_key=True)),
                ("title", models.TextField(db_collation="sv-x-icu")),
                ("orders", models.ManyToManyField("shop.Order")),
            ],
        ),
        migrations.AddIndex("Order", models.Index(fields=["placed"], name="by_time")),
    ],
    [
        migrations.RenameField("Customer", "name", "full_name"),
        migrations.AlterField("Customer", "id", models.BigAutoField(primary_key=True)),
        migrations.AlterField("Order", "total", models.DecimalField(max_digits=12, decimal_places=3)),
        migrations.AlterField("Order", "note", models.TextField(default="none")),
    ],
    [
        migrations.AlterField("Customer", "full_name", models.TextField(db_collation="C")),
        migrations.AlterField("Product", "title", models.TextField()),
        migrations.RenameModel("Order", "Purchase"),
        migrations.RemoveField("Customer", "extras"),
    ],
    [migrations.RemoveField("Product", "orders"), migrations.DeleteModel("Product")],
]


def migrate():
    from django.db.migrations.recorder import MigrationRecorder
    from django.db.migrations.state import ProjectState

    state = ProjectState()
    for number, changes in enumerate(STEPS[:step], 1):
        migration = migrations.Migration(f"step_{number}", "shop")
        migration.operations = changes
        if number < step:
            state = migration.mutate_state(state)
        else:
            with connection.schema_editor() as editor:
                state = migration.apply(state, editor)
            MigrationRecorder(connection).record_applied("shop", migration.name)
    connection.close()
    return ProjectState(state.models).apps


def write(apps):
    from django.contrib.auth.models import Permission, User

    pick = random.Random(step).choice
    customers = apps.get_model("shop", "Customer").objects
    orders = apps.get_model("shop", "Order" if step < 4 else "Purchase").objects
    for i in range(12):
        user = User.objects.create(username=f"{pick(NAMES)}{step}{i}", last_name=pick(NAMES), email=pick(EMAILS))
        user.user_permissions.add(*Permission.objects.all()[i : i + 2])
        customer = customers.create(
            email=pick(EMAILS),
            address=pick(["10.0.0.1", "9.1.1.1", "::1", None]),
            tags=[pick(NAMES), pick(NAMES)],
            profile={"city": pick(NAMES)},
            **{"name" if step < 3 else "full_name": pick(NAMES)},
            **({"extras": {"size": pick(NAMES)}} if step < 4 else {}),
        )
        placed = datetime(2026, 12, 1, tzinfo=UTC) + timedelta(hours=pick(range(999)))
        order = orders.create(
            customer=customer,
            total=Decimal(pick(range(99999))) / 100,
            note=pick(NAMES + [None] * (step < 3)),
            placed=placed,
            wait=timedelta(minutes=pick(range(5000))),
            window=(placed, placed + timedelta(hours=i)),
            seats=[[i, 1], [2, 3]],
            **({"stay": (date(2027, 1, 1 + i), None)} if step > 1 else {}),
        )
        if 1 < step < 5:
            apps.get_model("shop", "Product").objects.create(code=f"p{step}-{i}", title=pick(NAMES)).orders.add(order)
    orders.filter(total__lt=300).update(total=models.F("total") + 1)
    customers.first().delete()


if step == 1:
    call_command("migrate", verbosity=0)
write(migrate())
