"""What the shop's views would call."""

from django.contrib.auth.models import Group, User
from django.db import connection, transaction

from shop.models import Comment, Order, Product, Profile


@transaction.atomic
def sign_up(name, referrer_id=None, user_id=None):
    user = User.objects.create_user(name, f"{name}@example.test", id=user_id)
    user.groups.add(Group.objects.get_or_create(name="customers")[0])
    Profile.objects.create(user=user, referred_by_id=referrer_id, phone=f"phone of {name}")
    product = Product.objects.create(name="Welcome gift")
    order = Order.objects.create(user=user, ship_to=f"home of {name}")
    order.products.add(product)
    for about in user, order, product:
        Comment.objects.create(about=about, text=f"on {type(about).__name__} {about.pk}")
    return user


@transaction.atomic
def come_back(name, user_id, generation):
    """Gives a reopened user their old id. Only such a user's writes need this call."""
    with connection.cursor() as cursor:
        cursor.execute("SELECT cenotaph.carry(%s, %s)", [str(user_id), generation])
    return sign_up(name, user_id=user_id)
