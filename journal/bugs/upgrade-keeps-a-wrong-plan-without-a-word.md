# An upgrade keeps a wrong plan without a word

**How it showed.** After an upgrade from 0.1.0, a view whose query was now refused, or gave a column another type, kept its old plan
and its wrong rows at fresh frontiers. Any other view showed its old rows until its replacement had filled.

**Cause.** `Replanner.renew` fell back on the old plan, and left a view alone if its plan was the same. Nothing hid a definition of
another dialect.

**Fix.** The dialect is 3. A definition of another dialect is never shown (`ViewDef.isShownAt`), so reads and subscriptions wait.
Every such view is planned and filled again, even if its plan is the same, since an earlier release may have filled it from a bad
snapshot. One whose columns change takes the new ones. One that is refused gets a definition that only fails. Views that read each
other are renewed in one change of the catalog, and a new definition over an outdated view counts as outdated, because workers
compute it from that view's plan. A renewal that is given up is asked for again.

**Test.** `RenewalTest`.
It was seen failing with the fix undone.

**Cost.** After an upgrade no view can be read until it has filled again, and each is stored twice meanwhile. The same holds for a
release that only has newer time zone rules.
