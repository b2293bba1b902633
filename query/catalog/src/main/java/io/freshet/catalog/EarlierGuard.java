package io.freshet.catalog;

import io.freshet.core.codec.Tag;

/** What the logs of formats 2 to 4 have for premises, since objects had no versions. Only the rules of their time judge them. */
public sealed interface EarlierGuard extends Premise {
    @Override
    default boolean holdsIn(Catalog catalog) {
        return false;
    }

    @Override
    default String subject() {
        return "the release";
    }

    @Tag(42)
    record SameSource(SourceDef source) implements EarlierGuard {}

    @Tag(20)
    record SameRevision(long table, int revision) implements EarlierGuard {}

    @Tag(40)
    record NoSuccessor(long id, String schema, String subject) implements EarlierGuard {}
}
