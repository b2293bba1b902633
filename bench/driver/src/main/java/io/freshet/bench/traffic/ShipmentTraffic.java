package io.freshet.bench.traffic;

import static io.freshet.bench.data.Column.SHIPMENT_CARRIER_ID;
import static io.freshet.bench.data.Column.SHIPMENT_DELIVERED_AT;
import static io.freshet.bench.data.Column.SHIPMENT_DEST_DEPOT;
import static io.freshet.bench.data.Column.SHIPMENT_ETA;
import static io.freshet.bench.data.Column.SHIPMENT_PROMISED_AT;
import static io.freshet.bench.data.Column.SHIPMENT_REGION;
import static io.freshet.bench.data.Column.SHIPMENT_STATUS;
import static io.freshet.bench.data.Column.SHIPMENT_TRUCK_ID;
import static io.freshet.bench.data.Column.SHIPMENT_WEIGHT_KG;

import io.freshet.bench.data.Dice;
import io.freshet.bench.data.Links;
import io.freshet.bench.data.Rows;
import io.freshet.bench.data.Status;
import io.freshet.bench.data.Table;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The commits that change and delete shipments. */
final class ShipmentTraffic {
    private static final Statement SET_ETA = Statement.update(SHIPMENT_ETA);
    private static final Statement SET_STATUS = Statement.update(SHIPMENT_STATUS);
    private static final Statement LOAD = Statement.update(SHIPMENT_STATUS, SHIPMENT_TRUCK_ID);
    private static final Statement DELIVER = Statement.update(SHIPMENT_STATUS, SHIPMENT_DELIVERED_AT);
    private static final Statement SET_CARRIER = Statement.update(SHIPMENT_CARRIER_ID);
    private static final Statement REROUTE = Statement.update(SHIPMENT_DEST_DEPOT, SHIPMENT_REGION);
    private static final Statement SET_WEIGHT = Statement.update(SHIPMENT_WEIGHT_KG);

    private final Dice dice;
    private final LockedTable shipments;
    private final LockedTable incidents;
    private final Links ofOrders;
    private final Links theirIncidents;
    private final OrderTraffic orders;
    /** An order's shipments are deleted together, or finished orders would pile up waiting for their last one. */
    private final IntArrayList siblingsToDelete = new IntArrayList();

    private int hotRow = Rows.NO_SLOT;

    ShipmentTraffic(World world, OrderTraffic orders) {
        this.dice = world.data().dice();
        this.shipments = world.table(Table.SHIPMENTS);
        this.incidents = world.table(Table.INCIDENTS);
        this.ofOrders = world.data().shipmentsOfOrders();
        this.theirIncidents = world.data().incidentsOfShipments();
        this.orders = orders;
    }

    @Nullable
    Commit moveEta() {
        return shipments.withRow(this::isOpen, slot -> {
            int eta = dice.eta(shipments.get(slot, SHIPMENT_PROMISED_AT));
            return eta == shipments.get(slot, SHIPMENT_ETA) ? null : Commit.of(shipments.update(slot, SET_ETA, eta));
        });
    }

    /**
     * Moves the eta of the same late shipment every time. Many of these are in flight at once. Each sets an eta of its
     * own and nothing else ever changes the row, so each leaves a known row behind in whatever order they commit.
     */
    @Nullable
    Commit moveHotEta() {
        if (hotRow == Rows.NO_SLOT) {
            hotRow = shipments.pick(slot -> status(slot) == Status.IN_TRANSIT
                    && shipments.get(slot, SHIPMENT_ETA) > shipments.get(slot, SHIPMENT_PROMISED_AT));
        }
        return hotRow == Rows.NO_SLOT
                ? null
                : keepLocked(shipments.update(hotRow, SET_ETA, shipments.get(hotRow, SHIPMENT_ETA) + 1));
    }

    /** Puts a booked shipment on a truck, as picked up or straight in transit. */
    @Nullable
    Commit load(int status) {
        return shipments.withRow(
                slot -> status(slot) == Status.BOOKED,
                slot -> Commit.of(
                        shipments.update(slot, LOAD, status, dice.truck(shipments.get(slot, SHIPMENT_CARRIER_ID)))));
    }

    @Nullable
    Commit depart() {
        return shipments.withRow(
                slot -> status(slot) == Status.PICKED_UP,
                slot -> Commit.of(shipments.update(slot, SET_STATUS, Status.IN_TRANSIT)));
    }

    @Nullable
    Commit deliver() {
        return shipments.withRow(
                slot -> status(slot) == Status.IN_TRANSIT,
                slot -> Commit.of(shipments.update(
                        slot, DELIVER, Status.DELIVERED, dice.deliveredAt(shipments.get(slot, SHIPMENT_ETA)))));
    }

    @Nullable
    Commit reassign() {
        return shipments.withRow(this::isOpen, slot -> {
            int carrier = dice.carrier();
            if (dice.chance(0.5) && carrier != shipments.get(slot, SHIPMENT_CARRIER_ID)) {
                return Commit.of(setCarrier(slot, carrier));
            }
            int depot = dice.depot();
            return depot == shipments.get(slot, SHIPMENT_DEST_DEPOT)
                    ? null
                    : Commit.of(shipments.update(slot, REROUTE, depot, Dice.regionOf(depot)));
        });
    }

    Change setCarrier(int shipment, int carrier) {
        return shipments.update(shipment, SET_CARRIER, carrier);
    }

    @Nullable
    Commit moveWeight() {
        return shipments.withRow(
                from -> isOpen(from) && weight(from) > 1,
                from -> shipments.withRow(to -> to != from && isOpen(to) && weight(to) < Dice.MAX_WEIGHT_KG, to -> {
                    int kg = dice.between(1, Math.min(weight(from) - 1, Dice.MAX_WEIGHT_KG - weight(to)));
                    return Commit.of(
                            shipments.update(from, SET_WEIGHT, weight(from) - kg),
                            shipments.update(to, SET_WEIGHT, weight(to) + kg));
                }));
    }

    @Nullable
    Commit delete() {
        while (!siblingsToDelete.isEmpty()) {
            int sibling = siblingsToDelete.popInt();
            if (shipments.isIdle(sibling) && canBeDeleted(sibling)) {
                return delete(sibling);
            }
        }
        return shipments.withRow(slot -> canBeDeleted(slot) && orders.isFinished(ofOrders.parent(slot)), slot -> {
            siblingsToDelete.addElements(0, ofOrders.children(ofOrders.parent(slot)));
            return delete(slot);
        });
    }

    private Commit delete(int shipment) {
        List<Change> changes = new ArrayList<>();
        for (int incident : theirIncidents.children(shipment)) {
            theirIncidents.unlink(incident);
            changes.add(incidents.delete(incident));
        }
        changes.add(shipments.delete(shipment));
        return Commit.of(changes).then(() -> {
            int order = ofOrders.parent(shipment);
            ofOrders.unlink(shipment);
            orders.lostShipment(order);
            return List.of();
        });
    }

    boolean isOpen(int shipment) {
        return status(shipment) != Status.DELIVERED;
    }

    private Commit keepLocked(Change change) {
        return Commit.of(change).then(() -> {
            shipments.lock(change.slot());
            return List.of();
        });
    }

    private boolean canBeDeleted(int shipment) {
        return !isOpen(shipment)
                && Arrays.stream(theirIncidents.children(shipment)).allMatch(incidents::isIdle);
    }

    private int status(int shipment) {
        return shipments.get(shipment, SHIPMENT_STATUS);
    }

    private int weight(int shipment) {
        return shipments.get(shipment, SHIPMENT_WEIGHT_KG);
    }
}
