package io.freshet.sql.ast;

import io.freshet.catalog.ObjectKind;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** DDL that has one form for objects of many kinds. */
public sealed interface ObjectStatement extends Statement.Unbound {
    /** An object's name, with a function's parameters if they were written. */
    record Target(ObjectKind kind, Name name, @Nullable List<TypeName> parameters) {}

    record Drop(List<Target> targets, boolean ifExists, boolean cascade) implements ObjectStatement {}

    /** On a column, or if that is empty on the object itself. */
    record Comment(Target target, String column, @Nullable String text) implements ObjectStatement {}

    record Alter(Target target, boolean ifExists, Alteration alteration) implements ObjectStatement {}

    sealed interface Alteration {}

    record Rename(String name) implements Alteration {}

    record Move(String schema) implements Alteration {}

    record SetOwner(String role) implements Alteration {}

    /** SET, or with no value RESET, or with no name RESET ALL. */
    record Configure(@Nullable String name, @Nullable String value) implements Alteration {}

    /** REASSIGN OWNED, or with no heir DROP OWNED. */
    record Owned(List<String> roles, @Nullable String heir, boolean cascade) implements ObjectStatement {}
}
