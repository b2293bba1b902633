package io.freshet.controller;

import io.freshet.catalog.CatalogDelta;
import io.freshet.controller.protocol.CatalogWrites;
import io.freshet.controller.protocol.ControllerCalls;
import io.freshet.core.Moment;
import io.freshet.core.SqlError;

/** What a command did. */
sealed interface Effect {
    record MomentAdded(Moment moment) implements Effect {}

    record CatalogChanged(CatalogDelta delta) implements Effect {}

    record CatalogRefused(SqlError error) implements Effect {}

    /** A client's change left the catalog as it was. */
    record Answered(CatalogWrites.Reply reply) implements Effect {}

    record Told(ControllerCalls.Reply reply) implements Effect {}

    record Placed() implements Effect {}

    record MembershipSet() implements Effect {}

    /** Nobody needs to hear of it. */
    record Noted() implements Effect {}
}
