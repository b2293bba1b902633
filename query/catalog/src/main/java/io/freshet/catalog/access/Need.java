package io.freshet.catalog.access;

/** A privilege that a statement needs on the object, or the definition of a table or view, with this id. */
public record Need(Privilege privilege, long object) {}
