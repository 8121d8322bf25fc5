"""A small shop. No model has a field of Cenotaph's."""

from django.contrib.auth.models import User
from django.contrib.contenttypes.fields import GenericForeignKey, GenericRelation
from django.contrib.contenttypes.models import ContentType
from django.db import models


class Comment(models.Model):
    """A note by the staff, on an order, a user or a product."""

    content_type = models.ForeignKey(ContentType, models.PROTECT)
    object_id = models.BigIntegerField(db_index=True)
    about = GenericForeignKey()
    text = models.TextField()


class Profile(models.Model):
    user = models.OneToOneField(User, models.CASCADE)
    referred_by = models.ForeignKey(User, models.SET_NULL, null=True, related_name="referrals")
    phone = models.CharField(max_length=30)


class Product(models.Model):
    name = models.CharField(max_length=100)


class Order(models.Model):
    user = models.ForeignKey(User, models.CASCADE)
    ship_to = models.TextField()
    products = models.ManyToManyField(Product)
    comments = GenericRelation(Comment)


class LedgerEntry(models.Model):
    """The law says that these must be kept."""

    user = models.ForeignKey(User, models.PROTECT)
    cents = models.BigIntegerField()
    booked_at = models.DateTimeField(auto_now_add=True)
    kind = models.CharField(max_length=10)


# These two came after the attach, so their comments say what they hold.
class Wish(models.Model):
    user = models.ForeignKey(User, models.CASCADE)
    text = models.TextField()

    class Meta:
        db_table_comment = 'cenotaph: {"subject": "user_id"}'


class Flag(models.Model):
    name = models.CharField(max_length=100)

    class Meta:
        db_table_comment = "cenotaph: impersonal"
