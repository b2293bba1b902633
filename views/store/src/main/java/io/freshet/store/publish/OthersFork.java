package io.freshet.store.publish;

/**
 * Another run's fork of the same views.
 *
 * @param version that of its oldest drafts
 * @param settling whether it has taken all of the big change
 */
public record OthersFork(long run, long version, boolean settling) {}
