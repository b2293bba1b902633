package io.freshet.bench.traffic;

import io.freshet.bench.data.Dice;
import io.freshet.bench.data.LumenData;
import io.freshet.bench.data.Status;
import io.freshet.bench.data.Weights;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Lumen's endless stream of commits. It changes the rows that it is given. */
public final class Traffic {
    /** Commits a second at scale 1. */
    public static final int FULL_RATE = 40_000;

    /** A kind of commit that is sent on the clock. It gives null when it finds no row to work on. */
    private record Kind(int perSecond, Supplier<@Nullable Commit> maker) {}

    private final World world;
    private final Dice dice;
    private final OrderTraffic orders;
    private final ShipmentTraffic shipments;
    private final CarrierTraffic carriers;
    private final List<Kind> kinds;
    private final Weights mix;
    /** The part of the usual mix that is sent on the clock. The rest follows acknowledgements. */
    private final double usualScheduledShare;

    private double hotRowShare;

    public Traffic(LumenData data) {
        world = new World(data);
        dice = data.dice();
        orders = new OrderTraffic(world);
        shipments = new ShipmentTraffic(world, orders);
        carriers = new CarrierTraffic(world, shipments);
        IncidentTraffic incidents = new IncidentTraffic(world, shipments);
        kinds = List.of(
                new Kind(3000, orders::insert), // 3,750 inserts of shipments follow these.
                new Kind(500, orders::confirm),
                new Kind(3000, orders::finish),
                new Kind(300, orders::amend),
                new Kind(3000, orders::delete),
                new Kind(200, orders::changeTier),
                new Kind(5000, shipments::moveEta),
                new Kind(1500, () -> shipments.load(Status.PICKED_UP)),
                new Kind(2250, () -> shipments.load(Status.IN_TRANSIT)),
                new Kind(1500, shipments::depart),
                new Kind(3750, shipments::deliver),
                new Kind(990, shipments::reassign),
                new Kind(500, shipments::moveWeight),
                new Kind(3750, shipments::delete),
                new Kind(300, incidents::open),
                new Kind(400, incidents::escalate),
                new Kind(300, incidents::resolve),
                new Kind(5000, carriers::reportTruck),
                new Kind(989, carriers::changeCapacity),
                new Kind(5, carriers::beginVisit), // One more commit follows each of these two.
                new Kind(5, carriers::endVisit),
                new Kind(1, carriers::changeCarrier));
        mix = Weights.of(kinds.stream().mapToDouble(Kind::perSecond).toArray());
        usualScheduledShare = kinds.stream().mapToDouble(Kind::perSecond).sum() / FULL_RATE;
    }

    /** The part of all commits that {@link #next} gives. {@link #acknowledge} gives the rest. */
    public synchronized double scheduledShare() {
        return hotRowShare + (1 - hotRowShare) * usualScheduledShare;
    }

    /** The next commit that is due on the clock. */
    public synchronized Commit next() {
        Commit commit = null;
        while (commit == null) {
            commit = dice.chance(hotRowShare / scheduledShare())
                    ? shipments.moveHotEta()
                    : kinds.get(mix.draw(dice.random())).maker().get();
        }
        return commit;
    }

    /** Notes that a commit is saved, and returns the commits that were waiting for it, which are due at once. */
    public synchronized List<Commit> acknowledge(Commit commit) {
        world.acknowledged(commit);
        return commit.runSequel();
    }

    /** From now on, this part of all commits move the eta of one late shipment. */
    public synchronized void setHotRowShare(double share) {
        hotRowShare = share;
    }

    public synchronized Commit renameHotCarrier() {
        return carriers.renameHotCarrier();
    }

    /** Inserts of new shipments for existing orders. */
    public synchronized Commit bookShipments(int count) {
        return Commit.of(orders.bookMany(count));
    }
}
