# Two leads on how a followed table's rows are read

**Found by** a model reading the connector. Neither has a script.

**A key whose domain is over an extension's type.** A row that must be looked up by its key was compared with the operator of its column's own type. A domain has none, and the extension's is not on the session's path, so the lookup failed each time. It now takes the base type's. `CopyByNameTest.aRowIsFoundByAKeyWhoseDomainIsOverAnExtensionsType`.

**A change of `lc_monetary`.** One session finds out how `money` is written. A chunk's session that was opened after the setting changed, or any after a reload, wrote it in another way. That is mostly an error in the value, but two currencies with one symbol would give a wrong amount. All sessions of a connection now keep the first one's setting, at the cost of a round trip for each. `LoginTest.sessionsKeepToTheFirstOnesCurrency`.
