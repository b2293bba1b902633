package io.freshet.bench.traffic;

import static io.freshet.bench.data.Column.CUSTOMER_TIER;
import static io.freshet.bench.data.Column.ORDER_AMOUNT;
import static io.freshet.bench.data.Column.ORDER_PRIORITY;
import static io.freshet.bench.data.Column.ORDER_STATUS;

import io.freshet.bench.data.Dice;
import io.freshet.bench.data.Rows;
import io.freshet.bench.data.Status;
import io.freshet.bench.data.Table;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The commits of the orders source, and the shipments that new orders bring. */
final class OrderTraffic {
    private static final Statement SET_STATUS = Statement.update(ORDER_STATUS);
    private static final Statement SET_PRIORITY = Statement.update(ORDER_PRIORITY);
    private static final Statement SET_AMOUNT = Statement.update(ORDER_AMOUNT);
    private static final Statement SET_TIER = Statement.update(CUSTOMER_TIER);
    private static final int MAX_EMPTIED = 10_000;

    private final World world;
    private final Dice dice;
    private final LockedTable orders;
    /** Deleted first and newest first: the closer an order follows its shipments, the sooner a phantom shows. */
    private final IntArrayList emptied = new IntArrayList();

    OrderTraffic(World world) {
        this.world = world;
        this.dice = world.data().dice();
        this.orders = world.table(Table.ORDERS);
    }

    Commit insert() {
        int status = dice.chance(5.0 / 6) ? Status.CONFIRMED : Status.PLACED;
        int order = world.data().addOrder(status, world.now());
        return Commit.of(orders.inserted(order)).then(() -> {
            List<Commit> shipments = new ArrayList<>();
            for (int left = dice.shipmentsPerOrder(); left > 0; left--) {
                shipments.add(Commit.of(book(order)));
            }
            return shipments;
        });
    }

    /** Inserts of shipments for orders that exist already. */
    List<Change> bookMany(int count) {
        List<Change> inserts = new ArrayList<>();
        while (inserts.size() < count) {
            int order = orders.pick(slot -> true);
            if (order != Rows.NO_SLOT) {
                inserts.add(book(order));
            }
        }
        return inserts;
    }

    @Nullable
    Commit confirm() {
        return orders.withRow(
                slot -> status(slot) == Status.PLACED,
                slot -> Commit.of(orders.update(slot, SET_STATUS, Status.CONFIRMED)));
    }

    @Nullable
    Commit finish() {
        int status = dice.chance(2.0 / 65) ? Status.CANCELLED : Status.CLOSED;
        return orders.withRow(
                slot -> status(slot) == Status.CONFIRMED, slot -> Commit.of(orders.update(slot, SET_STATUS, status)));
    }

    @Nullable
    Commit amend() {
        return orders.withRow(slot -> !isFinished(slot), slot -> Commit.of(amendment(slot)));
    }

    @Nullable
    Commit delete() {
        while (!emptied.isEmpty()) {
            int order = emptied.popInt();
            if (orders.isIdle(order) && canBeDeleted(order)) {
                return Commit.of(orders.delete(order));
            }
        }
        return orders.withRow(this::canBeDeleted, slot -> Commit.of(orders.delete(slot)));
    }

    @Nullable
    Commit changeTier() {
        LockedTable customers = world.table(Table.CUSTOMERS);
        return customers.withRow(slot -> true, slot -> {
            int tier = dice.tier();
            while (tier == customers.get(slot, CUSTOMER_TIER)) {
                tier = dice.tier();
            }
            return Commit.of(customers.update(slot, SET_TIER, tier));
        });
    }

    void lostShipment(int order) {
        if (canBeDeleted(order) && emptied.size() < MAX_EMPTIED) {
            emptied.add(order);
        }
    }

    boolean isFinished(int order) {
        return status(order) >= Status.CLOSED;
    }

    private Change book(int order) {
        return world.table(Table.SHIPMENTS).inserted(world.data().addShipment(order, Status.BOOKED));
    }

    private Change amendment(int order) {
        int amount = dice.amount();
        return dice.chance(0.5) && amount != orders.get(order, ORDER_AMOUNT)
                ? orders.update(order, SET_AMOUNT, amount)
                : orders.update(order, SET_PRIORITY, dice.otherThan(orders.get(order, ORDER_PRIORITY), 1, 5));
    }

    private boolean canBeDeleted(int order) {
        return isFinished(order)
                && !world.data().isKept(order)
                && !world.data().shipmentsOfOrders().hasChildren(order);
    }

    private int status(int order) {
        return orders.get(order, ORDER_STATUS);
    }
}
