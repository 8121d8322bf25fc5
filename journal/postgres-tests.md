# PostgreSQL: what became of each test when stamps replaced key history

[Stamps](postgres-stamps.md) replaced most of the connector, and many of its tests asserted the old mechanism. Rewriting tests together
with the code that they check is a good way to lose a guarantee unnoticed. So this page accounts for every test method of release 0.3.0.

Of 483 methods, 294 are kept, 163 are replaced by a test of the same outcome, and 26 are void. A kept test has the same name and purpose.
Its set-up may have gained a unique key, `owned`, `reused` or a stated stamp.

## Kept tests that now expect something else

| Tests | Before | Now | Why that is right |
|---|---|---|---|
| Late writes under a key whose parent is swept, in `JoinedRowsTest`, `InvalidIdsTest`, `StaleWritersTest` and `OperatingTest` | `CE001`, naming the subject | `CE005` naming `(unknown)`, or the foreign key's own `23503` | The write is still refused. **One that a foreign key refuses first has no audit event.** [0.5.0 restores these tests](bugs/open-25-late-writes-name-nobody.md). |
| `DeadClaimsTest.aForeignKeysActionCannotFreeHiddenRows` | `SET NULL` on a hidden row was refused | It runs, and the row stays hidden | The stamp stays. |
| `DeadClaimsTest.aCoOwnerCannotGiveAKeptRowToTheReopenedSubject` | Clearing the erased owner's column was refused | It runs, and the row is still retained | The same |
| `DeadClaimsTest.aCoOwnerWhoClearsTheLinkAnonymizesTheRow` | The update anonymized the row | The agent does, before the acknowledgement | The same |
| `DeadClaimsTest.aCoOwnerMayMoveAKeptRowAndLeaveIt` | `SET NULL` took the co-owner off | It stays theirs until their erasure | The same |
| `DeadClaimsTest.thoseThatAreKeptFollowWhenTheyFallDueAndLaterOnesNever` | A shared parent was cleared though a kept row referred to it | It is kept with that row | The manual always said that such rows stay. A co-owner sees the erased id for longer. |
| `JoinedRowsTest.aSharedParentGoesWithItsLastOwner` | A row counted for one of two erased owners | For both | Each sweep takes its own owner off. |
| `OldBackupTest.aReopenedSubjectsWriteDoesNotReviveRowsThatAreYetToBeSweptAgain` | `CE004` until the sweep | The write is accepted, and the old row stays hidden | The old row has its own generation. |
| `ReopeningTest.aHistoryTriggerThatCopiesWholeRowsGoesOnWorking` | `OLD.*, now()` | `now(), OLD.*` | `attach` refuses the first. |
| `AttachLocksTest.itGetsTwoTablesThatAreEachAlwaysBeingRead` | Readers let go after `attach` had waited 0.9 s | After 60 ms | **This is weaker.** `attach` no longer makes apps wait that long, so slow reads with no gap now keep it waiting. |
| `MigrationTest` | A late write under a swept key got `CE001` | `CE005` | As above |
| `DiscoveryTest` | Tables with two links to subjects were guessed | They are left undecided | A mention must not pass for an owner. |
| A column that is put aside for one of its name, in `RenamedColumnsTest` | A reopened subject's rows stayed in view | They are undated until someone calls them new | It is a new link. Nothing is lost. |
| Refills of an anonymized row, in `BooksTest` | The event named the erased subject | It names `(unknown)`, unless the write names them | **The audit says less.** No table leads from an anonymized row to its subject any more. [0.5.0 restores this test](bugs/open-25-late-writes-name-nobody.md). |
| `FenceTest.aReopenedSubjectTakesOnlyItsNewGenerationAndALateSweepSparesIt` | A null generation was refused as missing | A generation of 0 is | A null now means that none is stated, which is refused for a reopened subject too. |
| `IndirectWritesTest.aKeyThatAReopenedSubjectTakesBackNeedsItsGeneration` | An older snapshot got `CE001` | `40001`, and `CE001` at its retry | Its parent has gone since the snapshot. |
| An open `DELETE`, in `LongWritersTest` | The sweep named its process | The row still counts, so the erasure stays partial | A delete brings no data. |
| `SchemaTest.planChangesNothingAndAttachRewritesNothing` | It ran the plan as a script | It runs `attach` | An attach now takes many transactions. |

The mutants of key history went with it: `postgres-certifies-left-rows`, `-drain-skips-joins`, `-drain-trusts-snapshots`,
`-join-keys-unrecorded` and `-trusts-restored-joins`.

## Each test

| Class in 0.3.0 | Methods | Kept, or replaced by |
|---|---|---|
| `AroundTheFenceTest` | 11 of 12 | Kept |
| `AroundTheFenceTest` | `aWriteThatTakesAnUnsweptKeyIsAudited` | `AddressesTest.nobodyMovesIntoOneThatAwaitsItsSweep` |
| `AttachLocksTest` | 2 of 4 | Kept |
| `AttachLocksTest` | `itLetsGoForAnAppThatWaitsForASecondConnection`, `noAppIsEndedOnceItInsists` | `AttachLocksTest.itWaitsForALongTransactionWithNoAppQueuedBehindIt` and `AttachLocksTest.noAppIsEndedForADeadlock` |
| `BooksTest` | All 7 | Kept |
| `ClosedWritesTest` | 6 of 7 | Kept |
| `ClosedWritesTest` | `itNamesNoBystanderAndItsConditionsSeeNoRow` | `ClosedWritesTest.itNamesEachSubjectWhoseRowsItMet` and `ClosedWritesTest.aScanOfManySubjectsNamesNoneAndItsConditionsSeeNoRow` |
| `DeadClaimsTest` | All 6 | Kept |
| `DeletedAccountsTest` | 1 of 5 | Kept, in `LateWritesTest` |
| `DeletedAccountsTest` | `evenLongBefore`, `oneUnderHerIdThatComesBeforeTheErasureIsSwept`, `anErasedKeyIsRefusedAgainOnceItsNextHolderHasLeftIt` | `LateWritesTest.theyAreRefusedThoughTheAppDeletedTheAccountFirst` |
| `DeletedAccountsTest` | `aKeyThatSheGaveUpWhileSheHadAnAccountIsFree` | `ReusedKeysTest.aRowUnderAKeyThatIsNobodysIsRefusedUnlessItsWriterSaysSo` |
| `DiscoveryTest` | All 4 | Kept |
| `FaultsTest` | All 15 | Kept |
| `FenceTest` | All 18 | Kept |
| `FormerHoldersTest` | 1 of 20 | Kept, in `AddressesTest` |
| `FormerHoldersTest` | `aRowThatWasBeingWrittenIsTheirsToo`, `soDoesOneThatWasBeingWrittenAsAnotherCame` | `ReusedKeysTest.soDoesOneWhoLeavesWhileARowIsBeingWritten` |
| `FormerHoldersTest` | `soIsOneWhoseParentLosesItsOwnerOrThatChangesItsPartition`, `soDoRowsWhoseForeignKeyWasDroppedBeforeATruncate`, `rowsThatATruncateCouldNotSeeTheParentsOfAreAFault`, `soAreThoseWhoseParentIsRestoredWithoutThem` | `LostParentsTest.rowsWhoseParentsGoStayTheirOwnersWithNoEventTrigger` |
| `FormerHoldersTest` | `aKeyWhoseRowsHaveGoneIsNobodys` | `ReusedKeysTest.aRowUnderAKeyThatIsNobodysIsRefusedUnlessItsWriterSaysSo` |
| `FormerHoldersTest` | `aKeyPassesToSomeoneWhoseSnapshotIsOlderThanTheLeaving`, `aSnapshotFromBeforeATableWasFencedIsToldToRetry` | `ReusedKeysTest.aSnapshotThatStillSeesTheFormerHolderIsToldToRetry` |
| `FormerHoldersTest` | `evenIfThatTransactionLeavesItAgain` | `ReusedKeysTest.eachHolderKeepsTheRowsThatWereWrittenForThem` |
| `FormerHoldersTest` | `aKeyIsNotTheirsBesideSomeoneWhoKeptOrTookItMeanwhile`, `butItIsIfTheOtherHolderHadBeenErasedBefore` | Void: two rows cannot have one key, since a parent key must be unique. |
| `FormerHoldersTest` | `rowsThatOneTransactionReplacesStayTheirs` | `ReusedKeysTest.aRowThatIsReloadedWithItsStampStaysItsOwners` |
| `FormerHoldersTest` | `aChangeOfTypeKeepsTheirClaimOrIsAFault` | `ReusedKeysTest.aChangeOfTheKeysTypeFreesNoKeptRow` |
| `FormerHoldersTest` | `aKeyWithADateMeansTheSameWhateverTheAppsDateStyle`, `theAgentDropsNoEntryWhileAWriterOfItsTimeIsOpen`, `theAgentDropsTheEntriesThatLeadToNoRow` | Void: no record of keys exists. |
| `FormerHoldersTest` | `renamingTheParentStopsNoDeleteAndPutsNoRowInDoubt` | `ReusedKeysTest.aRenamedParentStopsNoWrite` |
| `FormerHoldersTest` | `detachSaysThatTheirClaimsWouldBeLost` | `ReusedKeysTest.detachSaysThatOwnersWouldBeLost` |
| `FrozenServerTest` | All 1 | Kept |
| `IndirectWritesTest` | 3 of 4 | Kept |
| `IndirectWritesTest` | `aKeyThatIsNewToItNeedsNone` | `IndirectWritesTest.soDoesOneThatIsNewToIt` |
| `InvalidIdsTest` | 7 of 12 | Kept |
| `InvalidIdsTest` | `theEmptyOnesErasureWaitsForRowsUnderAKeyThatItHad` | Void: no record of keys exists. |
| `InvalidIdsTest` | `bytesThatAreNotUtf8CanBeErased` | `InvalidIdsTest.bytesThatAreNotUtf8AreNamedAtAttachAndRefusedAfterIt` |
| `InvalidIdsTest` | `oneThatCameAroundTheFenceStopsTheSweepOfItsName`, `norDoesItsFenceHideTheIdThatTheNameStandsFor` | `InvalidIdsTest.norCanOneComeAroundTheFenceOrWithAPartition` |
| `InvalidIdsTest` | `aLongOneHasAName` | `InvalidIdsTest.oneThatIsTooLongForANameCannotBeStored` |
| `JoinedRowsTest` | 12 of 13 | Kept |
| `JoinedRowsTest` | `onlyHashesOfTheKeysOutlastTheCheck` | `JoinedRowsTest.noKeyOutlastsTheErasure` |
| `KeptRowGuardTest` | 4 of 5 | Kept |
| `KeptRowGuardTest` | `itOutlastsADropWithNoEventTrigger` | `KeptRowGuardTest.losingTheEventTriggersIsAFaultWhileAnyTableKeepsRows` and `AttachChecksTest.keptRowsNeedEventTriggers` |
| `KeyActionsTest` | All 3 | Kept |
| `KeyReuseTest` | 3 of 12 | Kept, in `ReusedKeysTest` |
| `KeyReuseTest` | `theKeyIsFreeOnlyOnceItsRowsAreSwept`, `norWhileAWriteFromBeforeTheErasureMayAddOne`, `aForeignKeyThatIsDroppedFreesNoKeptRow` | `ReusedKeysTest.theNextHolderGetsNoRowOfAnErasedOneWhetherSweptOrNot` |
| `KeyReuseTest` | `rowsThatKeptOnesReferToDoNotGoWithIt` | `ReusedKeysTest.norThoseThatKeptOnesReferTo` |
| `KeyReuseTest` | `aKeptRowThatHasTheKeyCapturesNoneOfTheNextHoldersRows`, `norHasThemAnonymizedAtALaterSweep` | Void: two rows cannot have one key, since a parent key must be unique. |
| `KeyReuseTest` | `aTableThatIsRestoredAloneIsUndatedForTheNextHolder` | `ReusedKeysTest.aTableThatIsRestoredAloneGivesTheNextHolderNothing` |
| `KeyReuseTest` | `recordedKeysOutlastAChangeToTheirColumn` | `ReusedKeysTest.aChangeOfTheKeysTypeFreesNoKeptRow` |
| `KeyReuseTest` | `aFenceThatWasPlannedForOtherTypesIsAFault` | Void: a plan is no longer a script that can be run later. |
| `LaggingSubscriberTest` | `aRowUnderAKeyThatAnErasedSubjectTookInAWaitingUpdateIsHidden`, `aRowThatAWaitingUpdateHandsToALiveSubjectIsTheirs`, `andSoAreTheRowsThatJoinIt`, `aRowThatAWaitingUpdateSharesWithALiveSubjectLosesItsErasedOwner`, `aKeyThatAWaitingUpdateFreesStopsNeitherTheSubscriptionNorTheSweep`, `aSweepThatTheSubscriptionNeedsGoesAhead`, `itDoesChangeThoughItsOwnerHasBeenTakenOutOfASharedRow`, `aRowWhoseInsertWaitsTooReachesTheLiveSubjectThatItIsHandedTo`, `aRowThatAWaitingUpdateHandsToAnErasedSubjectIsHidden`, `anUpdateThatWaitsBehindAWriteWhichNeedsTheSweepIsApplied` | `SubscriberTest.oneThatLagsOverAnErasureHidesTheSubjectAndEndsEqual` |
| `LaggingSubscriberTest` | `theSweepWaitsForAWorkerThatIsHeldUp` | `SubscriberTest.itConfirmsOnlyAfterThePublishersSweepThoughItHasNoRowYet` |
| `LaggingSubscriberTest` | `aDisabledSubscriptionHoldsUpOnlyThoseWithRowsAndOnlyUntilItIsDropped` | `SubscriberTest.aDisabledSubscriptionIsNamedUntilItIsDroppedAndItsOwnAppsAreJudged` |
| `LaggingSubscriberTest` | `anIdlePublisherEndsTheWaitByAnsweringPings` | Void: keepalives are not used. |
| `LaggingSubscriberTest` | `aKeptRowNoLongerChangesOnceItsOwnerIsSwept` | Void: the publisher refuses that update, so it never arrives. |
| `LaggingSubscriberTest` | `aWaitingUpdateFindsASharedRowByAllItsColumns`, `aColumnThatTheFenceAddsToSuchATableIsAFaultToo`, `evenIfOnlyThePublishersTableSaysSo` | `SubscriberTest.aTableWithNoPrimaryKeyLosesNoUpdate` |
| `LateJoinsTest` | `aWriteThatJoinsByHerIdMustStateHerGeneration`, `soMustOneThatJoinsByAnotherKeyThatSheHadBefore` | `LateWritesTest.andOnceSheIsBackUnderTheSameKeys` |
| `LateJoinsTest` | `oneThatJoinsByTheIdOfASubjectWhoIsStillErasedIsRefused` | `LateWritesTest.theyAreRefusedThoughTheJoinsAreAttachedAfterTheErasure` |
| `LateJoinsTest` | `soIsOneThatReachesAnIdThroughTwoJoins` | Void: it joined a column that is not unique. |
| `LeaseClockTest` | All 1 | Kept |
| `LeftBehindTest` | `whatFormat1LeftIsAFaultUntilItIsDeleted` | `UpgradeRefusalsTest.aRowWithNoOwnerIsNobodysOnlyIfTheTeamSaysSo` |
| `LeftBehindTest` | `soIsWhatAnErasureLeftBeforeAnyLaterJoinUntilTheTeamVouchesForIt`, `rowsThatHadNoOwnerBeforeTheFirstErasureAreNot` | `AttachChecksTest.rowsThatAnEarlierErasureLeftAreDeletedOrVouchedFor` |
| `LeftBehindTest` | `norAreRowsThatRecordedKeysStillLeadTo` | Void: no record of keys exists. |
| `ListedWritersTest` | All 1 | Kept |
| `LoadedPartitionsTest` | 2 of 5 | Kept |
| `LoadedPartitionsTest` | `aReopenedSubjectsRowThatGotTheDefaultGenerationIsUndated`, `itIsSweptOnceItIsCalledOld`, `oneThatWasLoadedWhileDetachedDoesNot` | `LoadedPartitionsTest.aRowCannotBeLoadedWithoutItsGeneration` |
| `LongSweepTest` | 3 of 4 | Kept |
| `LongSweepTest` | `itsKeysAreRecordedThoughAnotherSweepSawItFirst` | Void: no record of keys exists. |
| `LongWritersTest` | 10 of 11 | Kept |
| `LongWritersTest` | `soIsEachJoinOfAChain` | `LongWritersTest.noChildCanSlipInUnderAParentThatIsNotYetCommitted` |
| `LostParentsTest` | 11 of 20 | Kept |
| `LostParentsTest` | `suchAKeyThatIsAddedLaterIsAFaultUntilAttach` | `LostParentsTest.evenIfTheKeyCameAndWentWhileNoAgentLooked` |
| `LostParentsTest` | `rowsWhoseParentsPartitionIsDroppedStayTheirOwners`, `andThoseWhoseForeignKeyGoesWithIt`, `withNoEventTriggerTheyAreAFaultUntilTheyAreDeleted`, `evenIfAttachComesBeforeTheAgentHasLooked`, `aPartitionThatLeavesNoRowsBehindIsNoFault` | `LostParentsTest.rowsWhoseParentsGoStayTheirOwnersWithNoEventTrigger` |
| `LostParentsTest` | `aParentThatHasAKeyInTwoSpellingsCanBeTruncated` | Void: two rows cannot have one key, since a parent key must be unique. |
| `LostParentsTest` | `aParentThatACrashWouldEmptyIsAFaultAndSoAreTheRowsThatOneLeft`, `butNotIfItWouldEmptyTheJoinedTableToo` | `LostParentsTest.andThoseWhoseParentsACrashEmpties` |
| `MigrationTest` | 3 of 4 | Kept |
| `MigrationTest` | `aReopenedSubjectsRowsAreUndatedOnlyWhereItMayHaveWrittenThem` | `MigrationTest.aReopenedSubjectsRowsAreUndatedOnlyWhereItHasWrittenThem` |
| `MovingRowsExportTest` | 1 of 2 | Kept |
| `MovingRowsExportTest` | `evenOfASubjectWithTooManyToCopy` | `MovingRowsExportTest.evenOfASubjectWithTooManyToCopyAtOnce` |
| `NewJoinsTest` | `theColumnForLooseRowsHidesNone` | Void: that column no longer exists. |
| `NewJoinsTest` | `aSecondJoinHidesOnlyTheRowsOfThoseWhomItLeadsTo` | `ChangedLinksTest.aSecondJoinPutsNoRowOfAReopenedSubjectInDoubt` |
| `NewJoinsTest` | `itStillDoubtsARowUnderAKeyThatHasPassedOn` | `ReusedKeysTest.aTableThatHasLostItsStampsGivesNoKeptRowToTheNextHolder` |
| `NoHarmTest` | 7 of 8 | Kept |
| `NoHarmTest` | `aSubscriberDropsAndAuditsAStaleRowAndGoesOn` | `SubscriberTest.oneThatLagsOverAnErasureHidesTheSubjectAndEndsEqual` |
| `NulledJoinsTest` | 1 of 13 | Kept, in `LostParentsTest` |
| `NulledJoinsTest` | `aTableThatTakesNoColumnsIsNotAttachedWithSuchAKey`, `oneThatIsAttachedAlreadyIsAFaultUntilItTakesTheColumnOrLosesTheKey`, `aKeyThatCannotSetTheColumnToNullNeedsNoColumn` | Void: every subject column has a generation column. |
| `NulledJoinsTest` | `rowsThatWereCutLooseBeforeAttachAreFoundThoughNobodyHasBeenErased`, `aSubjectColumnThatAKeyClearsIsAFaultUntilTheTableIsListedByThatJoin`, `andTheRowsThatItClearedMeanwhileAreFound`, `evenOnceTheKeyHasGone`, `theRowsOfAKeyThatHasGoneUnnotedAreAFault`, `aKeyThatLeadsToAnotherTableThanTheJoinCountsToo` | `LostParentsTest.evenIfTheKeyCameAndWentWhileNoAgentLooked` |
| `NulledJoinsTest` | `aKeyThatHandsRowsToAPlaceholderIsAFault` | `LostParentsTest.aKeyCannotHandRowsToAPlaceholder` |
| `NulledJoinsTest` | `rowsAreFoundThatHaveLostTheAddedColumn` | `ReusedKeysTest.aTableThatHasLostItsStampsGivesNoKeptRowToTheNextHolder` |
| `NulledJoinsTest` | `andThoseThatAnotherOwnerKeepsFromBeingAnonymized` | `LostParentsTest.andIsAnonymizedForItThoughTheRowHasAnother` |
| `OldBackupTest` | 7 of 13 | Kept |
| `OldBackupTest` | `keysThatItNeverHadAreStillRefused`, `evenByAnAgentThatStoodByDuringTheSweep`, `orThatStoodByWhileADumpWasLoaded`, `orThatWasDownDuringTheSweep`, `evenIfItHasStoodBySinceTheOtherGaveTheKeyBack` | `OldBackupTest.keysThatItNeverHadAreRefusedEvenByAnAgentThatWasDownDuringTheSweep` |
| `OldBackupTest` | `rowsOfOneTableThatComeBackUnderAKeyWhichIsNowNobodysAreAFault` | `ReusedKeysTest.aTableThatIsRestoredAloneGivesTheNextHolderNothing` |
| `OpenBugsTest` | 5 of 6 | Kept |
| `OpenBugsTest` | `aLoaderWritesNoStaleRowWhileTriggersAreDisabledWithNoEventTrigger` | `OpenBugsTest.aLoaderWritesNoUnstampedRowWhileTriggersAreDisabledWithNoEventTrigger` |
| `OpenKeyBugsTest` | `aRowUnderAKeyThatIsNobodysOutlastsItsLastHolder` | `ReusedKeysTest.aRowUnderAKeyThatIsNobodysIsRefusedUnlessItsWriterSaysSo` |
| `OpenKeyBugsTest` | `anErasedKeyIsRefusedThoughTheAgentsDiskWasLostWithTheDatabase` | `LateWritesTest.andAfterARestoreThatLostTheAgentsDiskToo` |
| `OpenKeyBugsTest` | `theEventOfAWriteToAClosedDatabaseNamesItsSubject` | `ClosedWritesTest.itNamesEachSubjectWhoseRowsItMet` |
| `OperatingTest` | 3 of 4 | Kept |
| `OperatingTest` | `aDatabaseOfFormat1IsUpgradedInPlace` | `UpgradeTest.appsSeeWhatTheOlderReleaseShowedThem` |
| `OwnerlessRowsTest` | `rowsThatNeverHadAnOwnerAreReportedUntilTheyAreGoneOrAccepted` | `AddressesTest.oneIsWrittenTogetherWithItsResidentUnlessStrangersAreAllowed` and `ReusedKeysTest.aRowUnderAKeyThatIsNobodysIsRefusedUnlessItsWriterSaysSo` |
| `OwnerlessRowsTest` | `theAddressesThatACustomerHasLeftStayTheirs`, `orHasTruncated` | `AddressesTest.oneThatIsLeftStaysItsLastResidents` |
| `OwnerlessRowsTest` | `soDoTheRowsOfAParentThatTheAppHasDeleted` | `LostParentsTest.rowsWhoseParentsGoStayTheirOwnersWithNoEventTrigger` |
| `OwnerlessRowsTest` | `untilSomeoneElseTakesTheKey` | `AddressesTest.untilSomeoneElseMovesIn` |
| `OwnerlessRowsTest` | `rowsThatAnErasureAnonymizedOrKeptAreNot` | Void: no ownerless row can be stored unasked, so none is reported. |
| `RandomSchemaTest` | `exactlyTheRightRowsChange` | `RandomHistoryTest.everyRowHasItsOwnersAtEveryStep` |
| `RefiledKeysTest` | `aNewParentKeepsItsPartitionsOwnersMarksAndErasedKeys` | `LoadedPartitionsTest.aNewParentKeepsItsPartitionsOwnersAndMarks` |
| `RefiledKeysTest` | `oneOverTwoTablesThatBothHaveRecordsIsRefused` | `LoadedPartitionsTest.soDoesOneOverTwoTables` |
| `RefiledKeysTest` | `anEnumsValueCanBeRenamedOnlyUntilKeysAreRecorded`, `withNoEventTriggerTheRenameIsAFaultUntilItIsUndone` | `ReusedKeysTest.norDoesANewNameForAValueOfAnEnum` |
| `RenamedColumnsTest` | 3 of 10 | Kept |
| `RenamedColumnsTest` | `joinsThatAlsoChangePlacesKeepTheirOwnLooseRows` | `RenamedColumnsTest.joinsThatAlsoChangePlacesKeepTheirOwnStamps` |
| `RenamedColumnsTest` | `aJoinedColumnsFormerNameIsNotGivenToAnother`, `aJoinedColumnsNameDoesNotPassToAnotherJoinedOne`, `aKeyThatTheAgentRecallsAfterARestoreAndARenameStillMatches` | Void: no record of keys exists. |
| `RenamedColumnsTest` | `aJoinThatIsReplacedLetsGoOfARowThatGetsANewOwner` | `ChangedLinksTest.theRowsBelowGainAndLoseOwnersWithIt` |
| `RenamedColumnsTest` | `aColumnThatIsPutAsideForOneOfItsNameIsNotFollowed` | `RenamedColumnsTest.aColumnThatIsPutAsideForOneOfItsNameLosesNoReopenedRow` |
| `RenamedColumnsTest` | `aJoinedRowStaysNewAndAnErasedKeyStaysKnownWhenBothSidesAreRenamed` | `RenamedColumnsTest.aJoinedRowStaysNewWhenBothSidesAreRenamed` |
| `ReopeningTest` | All 13 | Kept |
| `ReorderedFencesTest` | All 2 | Kept |
| `RepairTest` | 7 of 8 | Kept |
| `RepairTest` | `soIsOneThatHasLostTheTableWhichItJoins` | `RepairTest.oneThatHasLostTheTableWhichItJoinsShowsNoErasedRow` |
| `ReplacedLinksTest` | `attachRefusesUntilTheHiddenRowHasTheNewLinkToo`, `orToNobody` | `ChangedLinksTest.aNewColumnReplacesTheLinkOnlyOnceTheHiddenRowHasItToo` |
| `ReplacedLinksTest` | `orIfTheNewColumnTakesTheOldOnesName`, `evenIfTheOldColumnIsDropped` | `ChangedLinksTest.norMayItTakeTheOldOnesName` |
| `ReplacedLinksTest` | `norMayANewJoinGiveTheRowToALiveSubject` | `ChangedLinksTest.aNewLinkMayNotGiveTheHiddenRowToALiveSubject` |
| `RestoreTest` | All 12 | Kept |
| `SchemaTest` | 17 of 19 | Kept |
| `SchemaTest` | `aJoinColumnTakesAnyTypeWhileItsTablesAreClosed`, `aPlanStillFitsOnceAJoinColumnIsWidened` | `MigrationTest.aJoinColumnTakesAnyTypeInOneStep` |
| `SecondGuardsTest` | All 5 | Kept |
| `SharedRowGuardTest` | All 16 | Kept |
| `SharedRowsTest` | 5 of 6 | Kept |
| `SharedRowsTest` | `aRowCountsForTheOwnerItNamesThoughALinkThatCannotBeCutDeletesIt` | `SharedRowsTest.aRowCountsForEachOwnerWhicheverKindOfLinkNamesThem` |
| `SpellingTest` | All 3 | Kept |
| `StaleWritersTest` | All 4 | Kept |
| `StampsTest` | 11 of 15 | Kept, in `OwedRowsTest` |
| `StampsTest` | `aKeptRowMayChangeItsPartitionButNotLeaveItsKey` | `OwedRowsTest.aKeptRowIsStillOwedInAnotherPartitionAndUnderAnotherKey` |
| `StampsTest` | `aKeptRowIsStillOwedAfterARenumberingOrAReload` | `OwedRowsTest.aKeptRowIsStillOwedAfterARenumberingAndCannotBeReloaded` |
| `StampsTest` | `evenWithNoPrimaryKey` | `OwedRowsTest.aKeptRowWithNoPrimaryKeyIsStillOwedInANewPartition` |
| `StampsTest` | `aRestoredRowKeepsItsDateAndAnAppsRowCannotStateOne` | `OwedRowsTest.aRowThatStatesAnErasedOwnerIsRefusedForEveryRole` |
| `StrandedKeysTest` | `itFollowsHerAccountToANewId`, `itFollowsAnIdThatNoIndexMakesUnique` | `ChangedIdsTest.aRenameTakesEveryRowAlong` |
| `StrandedKeysTest` | `butNotARowThatSheHandsToSomeoneElse`, `evenIfThatRowIsHerOnlyUniqueOne`, `norDoTheFormerKeysOfThatRowWhileSheHasOthers` | `ChangedIdsTest.aRowThatSheHandsToSomeoneElseTakesNoOther` |
| `StrandedKeysTest` | `aRowChangesHandsWhileAnotherTableIsRenamed` | `MovesTest.noneLeavesTheChildrenOfARenamedTableBehind` |
| `StrandedKeysTest` | `aPartitionThatBringsItBackAfterHerErasureIsAFault`, `oneWhoseRowsHaveOwnersIsNot` | `LoadedPartitionsTest.anArchivedPartitionBringsNoErasedRowIntoViewUnderAnyKey` |
| `SubscriberTest` | `aSharedRowKeepsTheOwnerThatAKeysActionCutsOffButNotOneThatTheAppDoes`, `rowsThatOneTransactionReplacesStayWithTheirKeysFormerHolder` | `SubscriberTest.oneThatLagsOverAnErasureHidesTheSubjectAndEndsEqual` |
| `SubscriberTest` | `aRowWhoseParentIsYetToBeCopiedIsHiddenAndEveryErasureIsVerifiedAgain`, `aCopiedRowOfAnErasedOwnerStaysForALiveOneWhoIsCopiedLater` | `SubscriberTest.noTableWaitsForAnothersCopyAndNothingIsConfirmedMeanwhile` |
| `SubscriberTest` | `aCopiedRowWhoseOwnerOnlyThePublisherKnowsIsHiddenUntilItIsDeleted`, `suchARowShowsIfItsOwnerIsLive`, `anErasedOnesKeptRowStaysHiddenIfTheSubscriptionGoesBeforeAnAgentLooks`, `keptRowsThatAreCopiedAfterAnErasureAreHiddenUntilTheTableIsAccepted` | `SubscriberTest.aFirstCopyBringsOwnersThatNoKeyLeadsTo` |
| `SubscriberTest` | `aRowWithNoGenerationIsNewOnlyAfterOneThatStatesIt` | `SubscriberTest.aReopenedSubjectsRowsArriveWithTheirGeneration` |
| `SweepTest` | All 14 | Kept |
| `SweepTriggersTest` | All 7 | Kept |
| `UncommittedParentTest` | `noSweepEndsUntilBothHaveCommitted` | `LateParentsTest.noOrderLeavesARowBehind` |
| `UncommittedParentTest` | `eachJoinOfAChainIsWaitedFor`, `aSnapshotThatHasTheFenceButNotTheParentIsRefused` | `LongWritersTest.noChildCanSlipInUnderAParentThatIsNotYetCommitted` |
| `UncommittedParentTest` | `writersThatBeginLaterDoNotHoldUpTheSweep` | `LateParentsTest.theSweepWaitsForAChildWhoseOwnerItLearnsFromItsParent` |
| `UndatedRowsTest` | 5 of 11 | Kept |
| `UndatedRowsTest` | `aRestoredTableThatIsJoinedHidesThemToo` | `UndatedRowsTest.aRestoredTableBringsItsOwnDates` |
| `UndatedRowsTest` | `soDoesOneThatHasNoGenerationColumn`, `aTableWithNoGenerationColumnCanHaveThemTakenForNew`, `aNewPrimaryKeyLosesNoFiledGeneration` | Void: every subject column has a generation column. |
| `UndatedRowsTest` | `aJoinedPartitionThatArrivesWithSuchRowsHidesThem`, `aPartitionThatComesBackWithItsPoliciesHidesThem` | `LoadedPartitionsTest.anArchivedPartitionBringsNoErasedRowIntoViewUnderAnyKey` |
| `UnsharingTest` | All 11 | Kept |
| `UpgradeGapsTest` | `aRowThatLostItsParentBeforeItIsErasedOrIsAFault`, `thatFaultEndsOnceTheRowsAreDeletedOwnedOrAccepted` | `UpgradeRefusalsTest.aRowWithNoOwnerIsNobodysOnlyIfTheTeamSaysSo` |
| `UpgradeGapsTest` | `rowsThatHaveParentsOrAreKeptUnderErasedKeysAreNoFault` | `UpgradeTest.formerKeysRetakenKeysAndSharesBecomeStamps` |
| `UpgradeGapsTest` | `aColumnThatWasRenamedBeforeItHidesNoLiveRow`, `norDoRenamedSubjectAndJoinedColumnsWhoseErasedKeysStayKnown` | `UpgradeRefusalsTest.aColumnThatWasRenamedUnderTheOldFence` |
| `UpgradeTest` | `aBackupFromBeforeTheUpgradeIsAFaultThatWithdrawsConfirmations` | `OlderFormatTest.itIsAFaultThatWithdrawsConfirmationsUntilAttach` |
| `UpgradeTest` | `aSubjectWhoCameBackToHerOwnKeptRowsIsInDoubtToo`, `itOpensWholeAndWhatOldBugsLeftIsFound` | `UpgradeTest.appsSeeWhatTheOlderReleaseShowedThem` and `UpgradeRefusalsTest.whatTheBugsOfFormat2LeftInDoubt` |
| `UpgradeTest` | `itHoldsNoneOfItsOwnTablesWhileItWaitsForAnApps` | `UpgradeUnderWritesTest.atAnyStep` |
| `VacantKeysTest` | `aNewRowIsNobodysBesideAnotherWriter`, `andAfterItsTransactionHasRemovedOtherKeysRows`, `andAtAnyIsolationLevel`, `andWhenSeveralComeAtOnce`, `untilPatTakesTheKeyAgain`, `norDoesAWriterThatHasTheWholeTable` | `ReusedKeysTest.aRowUnderAKeyThatIsNobodysIsRefusedUnlessItsWriterSaysSo` |
| `VacantKeysTest` | `itIsPatsIfTheKeyHasARowThatItsSnapshotCannotSee`, `orOneThatWasBeingWrittenAsPatLeft` | `ReusedKeysTest.soDoesOneWhoLeavesWhileARowIsBeingWritten` |
| `VacantKeysTest` | `orOneThatItsOwnTransactionHasTakenAway` | `ReusedKeysTest.aRowThatIsReloadedWithItsStampStaysItsOwners` |
| `VacantKeysTest` | `aRowThatIsRolledBackKeepsNoKeyForPat` | `ReusedKeysTest.aWriteThatIsRolledBackLeavesNoClaimOnTheKey` |

## Testers' scripts

Testers of earlier releases left a script for each bug that they found. The scripts were not run against stamps, since most describe
their tables in a way that `attach` now refuses. These tests check the same outcomes in the connector, without a cluster. Two scripts
are covered only in part: `load-and-check` also killed agents and servers, as `PostgresFaultsTest` does with subject columns alone, and
`pg-restore-stuck` also checked that one blocked erasure does not close the database for everyone.

| Script | Test |
|---|---|
| adding-keep-deletes-live-rows | `ReusedKeysTest.aKeepRuleThatIsAddedLaterChangesWhoseNoRowIs` |
| adding-primary-key-deletes-reopened-rows | Void: every subject column has a generation column. |
| other-erasure-sweeps-undated-rows | `UndatedRowsTest.aCoOwnersErasureLeavesThem` |
| subscriber-drops-live-co-owners-row, subscriber-keeps-erased-joined-rows, pg-subscriber | `SubscriberTest.oneThatLagsOverAnErasureHidesTheSubjectAndEndsEqual` |
| racing-insert-of-reopened-subject-is-swept | `ReopeningTest.anInsertThatWaitsForADeleteOfItsKeyKeepsItsGeneration` |
| sweep-trigger-changes-kept-rows | `SweepTriggersTest.aKeptRowStaysAsItIs` |
| sweep-changes-live-rows-by-rule-or-key | `SweepTriggersTest.noRuleOrKeyChangesALiveSubjectsRow` |
| next-key-holder-inherits-unswept-rows | `ReusedKeysTest.theNextHolderGetsNoRowOfAnErasedOneWhetherSweptOrNot` |
| kept-rows-return-to-next-key-holder | `ReusedKeysTest.norThoseThatKeptOnesReferTo` |
| type-migration-forgets-erased-keys | `ReusedKeysTest.aChangeOfTheKeysTypeFreesNoKeptRow` |
| row-shared-by-join-not-anonymized | `DeadClaimsTest.rowsThatAreSharedThroughAJoinAreAnonymized` |
| co-owner-update-revives-kept-row | `DeadClaimsTest.aCoOwnerCannotGiveAKeptRowToTheReopenedSubject` |
| sweep-copies-erased-row-into-history | `SweepTriggersTest.aCopyOfTheErasedRowThatHasNoOwnerIsDropped` |
| cascade-frees-erased-rows | `DeadClaimsTest.aForeignKeysActionCannotFreeHiddenRows` |
| definer-function-reads-erased-rows-unflagged | `AroundTheFenceTest.aSuperusersFunctionIsAFaultHoweverItReachesATable` |
| archived-partition-brings-erased-rows-back | `LoadedPartitionsTest.anArchivedPartitionBringsNoErasedRowIntoViewUnderAnyKey` |
| co-owner-update-cancels-anonymizing | `DeadClaimsTest.aCoOwnerWhoClearsTheLinkAnonymizesTheRow` |
| documented-type-migration-fails | `MigrationTest.aJoinColumnTakesAnyTypeInOneStep` |
| deferred-trigger-blocks-every-erasure, sweep-triggers-find-cenotaphs-tables | `SweepTriggersTest.aDeferredTriggerFindsTheTeamsTablesThoughCenotaphHasOneOfThatName` |
| trigger-on-own-anonymized-row-blocks-erasure | `SweepTriggersTest.theSubjectsAnonymizedRowMayChange` |
| co-owner-writes-refused-as-erased | `DeadClaimsTest.aCoOwnerMayMoveAKeptRowAndLeaveIt` |
| export-skips-rows-with-citext-key | `SchemaTest.anExportPagesByTheOrderOfItsKeysOwnType` |
| refusals-unaudited-at-connection-limit | `StaleWritersTest.aRefusalNeedsNoSecondConnection` |
| carry-ignored-by-trigger-added-later | `ReopeningTest.aCarriedGenerationCoversATriggerThatIsAddedLater` |
| truncate-leaves-anonymized-marks | `AroundTheFenceTest.aNewRowDoesNotInheritTheMarkOfATruncatedOne` |
| upsert-on-hidden-row-unaudited | `StaleWritersTest.anUpsertThatMeetsAHiddenRowIsAudited` |
| restrictive-policy-hides-live-rows-from-owner | `AroundTheFenceTest.attachRefusesToMakeAPolicyBindTheOwner` |
| load-and-check | `RacingWritersTest.noRaceLosesARowLeavesOneOrGivesOneTheWrongOwner` |
| attach-breaks-history-trigger | `ReopeningTest.aHistoryTriggerThatCopiesWholeRowsGoesOnWorking` and `AttachChecksTest.aTriggerMayCopyAWholeRowOnlyToTheEndOfAnotherPersonalOne` |
| cascade-takes-held-rows | `SweepTest.aForeignKeysActionNeverReachesAnotherSubjectsRow` |
| sweep-feeds-history | `SweepTest.aSweepThatWouldFeedAnImpersonalTableIsRolledBack` |
| two-hops | `JoinedRowsTest.theyArePreviewedExportedHiddenSweptAndCounted` |
| two-people-in-a-row | `SharedRowsTest.aCoOwnerKeepsTheRowThroughoutAndItGoesWithTheLastOwner` |
| uuid-in-capitals, pg-id-spelling | `SpellingTest.anotherSpellingDeletesNothingAndNamesTheStoredId` |
| pg-copies | `FaultsTest.anImpersonalSchemaDoesNotCoverADetachedPartitionOrACopy` and `FaultsTest.largeObjectsAreCopiesUntilTheyAreUnlinked` |
| pg-default-purge | `OperatingTest.aBackupIsMarkedOnceRecordedAndItsDeletionIsReported` |
| pg-new-parent | `FaultsTest.aNewParentBreaksTheFenceEvenInAnImpersonalSchema` |
| pg-own-rls | `NoHarmTest.rowLevelSecurityThatIsTurnedOnLaterHoldsAndOutlastsDetaching` |
| pg-reopened | `ReopeningTest.anUpdateMustStateTheNewGeneration` and `ReopeningTest.attachingATableKeepsAReopenedSubjectsRowsAndSweepsAnErasedOnes` |
| pg-restore-stuck | `NoHarmTest.aForeignKeyIsValidatedOverHiddenRowsToo` |
| pg-table-restore | `FaultsTest.aRestoredTableHasEveryErasureVerifiedAgain` |
| A mention keeps a row alive | `ReferencesTest.aMentionNeitherKeepsARowNorPutsItInAnExport` |
| A polymorphic link deletes a comment on a currency | `ReferencesTest.aCommentOnCurrencyFiveIsNotUserFives` |
| A renamed column lets kept rows be destroyed | `KeptRowGuardTest.itIsGuardedThoughAColumnOfItsRuleHasBeenRenamed` |
