package io.freshet.bench.traffic;

import io.freshet.bench.data.Dice;
import io.freshet.bench.data.LumenData;
import io.freshet.bench.data.Status;
import io.freshet.bench.data.Workload;
import io.freshet.bench.traffic.Mix.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Lumen's commits. */
public final class Traffic implements Commits {
    private final World world;
    private final Dice dice;
    private final OrderTraffic orders;
    private final ShipmentTraffic shipments;
    private final CarrierTraffic carriers;
    private final IncidentTraffic incidents;
    private final Mix mix;
    /** The part of the usual mix that is sent on the clock. The rest follows acknowledgements. */
    private final double usualScheduledShare;

    private volatile double hotRowShare;

    public Traffic(LumenData data) {
        world = new World(data);
        dice = data.dice();
        orders = new OrderTraffic(world);
        shipments = new ShipmentTraffic(world, orders);
        carriers = new CarrierTraffic(world, shipments);
        incidents = new IncidentTraffic(world, shipments);
        mix = new Mix(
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
        usualScheduledShare = mix.perSecond() / Workload.LUMEN.fullRate();
    }

    @Override
    public Workload workload() {
        return Workload.LUMEN;
    }

    @Override
    public double scheduledShare() {
        return hotRowShare + (1 - hotRowShare) * usualScheduledShare;
    }

    @Override
    public synchronized Commit next() {
        Commit commit = null;
        while (commit == null) {
            commit = dice.chance(hotRowShare / scheduledShare()) ? shipments.moveHotEta() : mix.draw(dice.random());
        }
        return commit;
    }

    @Override
    public synchronized List<Commit> acknowledge(Commit commit) {
        world.acknowledged(commit);
        return commit.runSequel();
    }

    /** From now on, this part of all commits move the eta of one late shipment. */
    public void setHotRowShare(double share) {
        hotRowShare = share;
    }

    public synchronized Commit renameHotCarrier() {
        return carriers.renameHotCarrier();
    }

    /** Inserts of new shipments for existing orders. */
    public synchronized Commit bookShipments(int count) {
        return Commit.of(orders.bookMany(count));
    }

    /** Updates of so many shipments. */
    public synchronized Commit moveEtas(int count) {
        return together(count, shipments::moveEta);
    }

    /** Inserts of so many incidents. */
    public synchronized Commit openIncidents(int count) {
        return together(count, incidents::open);
    }

    /** Only for commits that have no sequel. */
    private static Commit together(int count, Supplier<@Nullable Commit> kind) {
        List<Change> changes = new ArrayList<>();
        while (changes.size() < count) {
            Commit one = kind.get();
            if (one != null) {
                changes.addAll(one.changes());
            }
        }
        return Commit.of(changes);
    }
}
