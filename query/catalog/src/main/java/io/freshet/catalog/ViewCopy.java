package io.freshet.catalog;

import io.freshet.plan.ColumnDef;
import io.freshet.plan.Plan;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A {@link ViewDef} that is being made from another, with some of its fields changed. */
final class ViewCopy {
    private final ViewDef original;
    long id;
    String storedName;
    List<ColumnDef> columns;
    Plan plan;
    List<String> sources;
    long relation;
    ViewDef.@Nullable Switch since;

    @Nullable
    List<Reference> references;

    @Nullable
    String failure;

    @Nullable
    String dialect;

    @Nullable
    QualifiedName called;

    @Nullable
    Wording wording;

    ViewCopy(ViewDef original) {
        this.original = original;
        this.id = original.id();
        this.storedName = original.storedName();
        this.columns = original.columns();
        this.plan = original.plan();
        this.sources = original.sources();
        this.relation = original.relation();
        this.since = original.since();
        this.references = original.references();
        this.failure = original.failure();
        this.dialect = original.dialect();
        this.called = original.called();
        this.wording = original.wording();
    }

    ViewDef made() {
        return new ViewDef(
                id,
                storedName,
                original.sql(),
                columns,
                plan,
                sources,
                relation,
                since,
                references,
                failure,
                original.timeZone(),
                dialect,
                original.writtenAt(),
                called,
                wording,
                original.needsConsent());
    }
}
