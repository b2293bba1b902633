package io.freshet.bench.traffic;

import static io.freshet.bench.data.Column.CAPACITY_FREE_KG;
import static io.freshet.bench.data.Column.CARRIER_ID;
import static io.freshet.bench.data.Column.CARRIER_NAME;
import static io.freshet.bench.data.Column.CARRIER_RATING;
import static io.freshet.bench.data.Column.CARRIER_STATUS;
import static io.freshet.bench.data.Column.TRUCK_DEPOT_ID;
import static io.freshet.bench.data.Column.TRUCK_FUEL_PCT;
import static io.freshet.bench.data.Column.TRUCK_REGION;
import static io.freshet.bench.data.Column.TRUCK_SEEN_AT;
import static io.freshet.bench.data.Column.TRUCK_STATUS;

import io.freshet.bench.data.Dice;
import io.freshet.bench.data.Rows;
import io.freshet.bench.data.Table;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** The commits of the carriers source, and the shipments that short-lived carriers are given and relieved of. */
final class CarrierTraffic {
    private static final Statement REPORT = Statement.update(TRUCK_FUEL_PCT, TRUCK_SEEN_AT);
    private static final Statement REPORT_STATUS = Statement.update(TRUCK_FUEL_PCT, TRUCK_SEEN_AT, TRUCK_STATUS);
    private static final Statement REPORT_DEPOT =
            Statement.update(TRUCK_FUEL_PCT, TRUCK_SEEN_AT, TRUCK_DEPOT_ID, TRUCK_REGION);
    private static final Statement SET_FREE_KG = Statement.update(CAPACITY_FREE_KG);
    private static final Statement SET_STATUS = Statement.update(CARRIER_STATUS);
    private static final Statement SET_RATING = Statement.update(CARRIER_RATING);
    private static final Statement SET_NAME = Statement.update(CARRIER_NAME);

    /** The slots of a short-lived carrier and its one shipment. Both stay locked while it lives. */
    private record Visit(int carrier, int shipment) {}

    private final World world;
    private final Dice dice;
    private final LockedTable carriers;
    private final ShipmentTraffic shipments;
    private final int permanentCarriers;
    private final Queue<Visit> visits = new ArrayDeque<>();
    private int suspended = Rows.NO_SLOT;

    CarrierTraffic(World world, ShipmentTraffic shipments) {
        this.world = world;
        this.dice = world.data().dice();
        this.carriers = world.table(Table.CARRIERS);
        this.shipments = shipments;
        this.permanentCarriers = world.data().rows(Table.CARRIERS).slots();
    }

    @Nullable
    Commit reportTruck() {
        LockedTable trucks = world.table(Table.TRUCKS);
        return trucks.withRow(slot -> true, slot -> {
            int fuel = dice.otherThan(trucks.get(slot, TRUCK_FUEL_PCT), 0, 100);
            if (dice.chance(0.8)) {
                return Commit.of(trucks.update(slot, REPORT, fuel, world.now()));
            }
            if (dice.chance(0.5)) {
                return Commit.of(trucks.update(slot, REPORT_STATUS, fuel, world.now(), dice.truckStatus()));
            }
            int depot = dice.depot();
            return Commit.of(trucks.update(slot, REPORT_DEPOT, fuel, world.now(), depot, Dice.regionOf(depot)));
        });
    }

    @Nullable
    Commit changeCapacity() {
        LockedTable capacity = world.table(Table.CAPACITY);
        int freeKg = dice.freeKg();
        return capacity.withRow(
                slot -> capacity.get(slot, CAPACITY_FREE_KG) != freeKg,
                slot -> Commit.of(capacity.update(slot, SET_FREE_KG, freeKg)));
    }

    /** Each carrier that this suspends is the next to be restored, so about 1% stay suspended. */
    @Nullable
    Commit changeCarrier() {
        boolean changeStatus = dice.chance(0.5);
        if (changeStatus && suspended != Rows.NO_SLOT && carriers.isIdle(suspended)) {
            Change restore = carriers.update(suspended, SET_STATUS, 0);
            suspended = Rows.NO_SLOT;
            return Commit.of(restore);
        }
        return carriers.withRow(slot -> slot >= Dice.NAMED_CARRIERS && slot < permanentCarriers, slot -> {
            if (changeStatus && suspended == Rows.NO_SLOT && carriers.get(slot, CARRIER_STATUS) == 0) {
                suspended = slot;
                return Commit.of(carriers.update(slot, SET_STATUS, 1));
            }
            return Commit.of(
                    carriers.update(slot, SET_RATING, dice.otherThan(carriers.get(slot, CARRIER_RATING), 1, 5)));
        });
    }

    Commit renameHotCarrier() {
        int slot = Dice.HOT_CARRIER - 1;
        return Commit.of(carriers.update(slot, SET_NAME, carriers.get(slot, CARRIER_NAME) + 1_000_000));
    }

    /** Inserts a carrier, which is given a shipment as soon as that is acknowledged. */
    @Nullable
    Commit beginVisit() {
        LockedTable table = world.table(Table.SHIPMENTS);
        return table.withRow(shipments::isOpen, shipment -> {
            table.lock(shipment);
            Visit visit = new Visit(world.data().addCarrier(), shipment);
            return Commit.of(carriers.inserted(visit.carrier())).then(() -> List.of(giveShipment(visit)));
        });
    }

    /** Takes a short-lived carrier's shipment away, and deletes the carrier as soon as that is acknowledged. */
    @Nullable
    Commit endVisit() {
        Visit visit = visits.poll();
        return visit == null
                ? null
                : Commit.of(shipments.setCarrier(visit.shipment(), dice.carrier()))
                        .then(() -> List.of(Commit.of(carriers.delete(visit.carrier()))));
    }

    private Commit giveShipment(Visit visit) {
        carriers.lock(visit.carrier());
        return Commit.of(shipments.setCarrier(visit.shipment(), carriers.get(visit.carrier(), CARRIER_ID)))
                .then(() -> {
                    world.table(Table.SHIPMENTS).lock(visit.shipment());
                    visits.add(visit);
                    return List.of();
                });
    }
}
