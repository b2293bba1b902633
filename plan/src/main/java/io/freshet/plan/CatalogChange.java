package io.freshet.plan;

import io.freshet.plan.access.RoleChange;

/** One step of DDL. A statement's steps are applied together or not at all. */
public sealed interface CatalogChange {
    record CreateTable(TableDef table) implements CatalogChange {}

    record DropTable(long id) implements CatalogChange {}

    record CreateView(ViewDef view) implements CatalogChange {}

    record DropView(long id) implements CatalogChange {}

    record ChangeRole(RoleChange change) implements CatalogChange {}
}
