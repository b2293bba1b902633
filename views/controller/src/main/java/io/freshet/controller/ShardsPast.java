package io.freshet.controller;

import io.freshet.catalog.ViewDef;
import io.freshet.consensus.Bookmark;
import io.freshet.core.Frontier;
import io.freshet.core.Moment;
import io.freshet.core.Tombstones;
import io.freshet.store.StoreAdmin;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;

/** What the replicated state can tell a store shard that may have forgotten. */
record ShardsPast(ControllerState state) implements StoreAdmin.Past {
    @Override
    public Map<Integer, Bookmark> bookmarks() {
        return state.witness().shards();
    }

    @Override
    public SortedMap<String, Tombstones> droppedSince(long catalogVersion) {
        return state.witness()
                .tombstones(catalogVersion, state.catalog(), state.moments().heads());
    }

    @Override
    public List<Frontier> latest() {
        return state.catalog().runningViews().stream()
                .map(ViewDef::sources)
                .distinct()
                .map(state.moments()::latest)
                .filter(Objects::nonNull)
                .map(Moment::frontier)
                .toList();
    }

    @Override
    public Optional<Frontier> latestOf(long view) {
        return state.catalog()
                .view(view)
                .map(definition -> state.moments().latest(definition.sources()))
                .map(Moment::frontier);
    }
}
