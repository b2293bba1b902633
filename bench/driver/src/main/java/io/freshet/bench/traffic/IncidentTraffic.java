package io.freshet.bench.traffic;

import static io.freshet.bench.data.Column.INCIDENT_RESOLVED;
import static io.freshet.bench.data.Column.INCIDENT_SEVERITY;

import io.freshet.bench.data.Table;
import org.jspecify.annotations.Nullable;

/** The commits that open, escalate and resolve incidents. */
final class IncidentTraffic {
    private static final Statement SET_SEVERITY = Statement.update(INCIDENT_SEVERITY);
    private static final Statement SET_RESOLVED = Statement.update(INCIDENT_RESOLVED);
    private static final int MAX_SEVERITY = 5;

    private final World world;
    private final LockedTable incidents;
    private final ShipmentTraffic shipments;

    IncidentTraffic(World world, ShipmentTraffic shipments) {
        this.world = world;
        this.incidents = world.table(Table.INCIDENTS);
        this.shipments = shipments;
    }

    @Nullable
    Commit open() {
        return world.table(Table.SHIPMENTS)
                .withRow(
                        shipments::isOpen,
                        slot -> Commit.of(incidents.inserted(world.data().addIncident(slot, false, world.now()))));
    }

    @Nullable
    Commit escalate() {
        return incidents.withRow(
                slot -> isUnresolved(slot) && incidents.get(slot, INCIDENT_SEVERITY) < MAX_SEVERITY,
                slot -> Commit.of(incidents.update(slot, SET_SEVERITY, incidents.get(slot, INCIDENT_SEVERITY) + 1)));
    }

    @Nullable
    Commit resolve() {
        return incidents.withRow(this::isUnresolved, slot -> Commit.of(incidents.update(slot, SET_RESOLVED, 1)));
    }

    private boolean isUnresolved(int incident) {
        return incidents.get(incident, INCIDENT_RESOLVED) == 0;
    }
}
