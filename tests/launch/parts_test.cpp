// The launcher's small parts: frames, the wire format, the vote file, seats and member lists.
#include <gmock/gmock.h>

#include <fstream>
#include <random>
#include <sstream>

#include "launch/membership/watch.hpp"
#include "launch/net/address.hpp"
#include "launch/net/message.hpp"
#include "launch/os/stuck_connections.hpp"
#include "launch/ranks/error_relay.hpp"
#include "launch/ranks/last_words.hpp"
#include "launch/vintage.hpp"
#include "launch/vote_file.hpp"
#include "sbx/error.hpp"
#include "store/format/names.hpp"

namespace sbx::launch {
namespace {

using testing::ElementsAre;

const Blob kText = wire::encode(std::string("a message"));

TEST(ErrorRelay, HearsARankBehindALongProgressBar) {
  JobNotes notes;
  ErrorRelay relay("sbx: ", notes);
  const std::string output = std::string(20'000, '\r') + "sbx: 65 of process 1\n";
  ASSERT_TRUE(write_all(relay.input(), std::as_bytes(std::span(output))));
  EXPECT_EQ(relay.finish(), 65);
}

std::optional<Blob> open_one(const Key& key, const Blob& frame) {
  Opener opener(key);
  opener.feed(frame);
  return opener.next();
}

TEST(Seal, FramesArriveWholeHoweverTheStreamIsCut) {
  Sealer sealer;
  Opener opener;
  int opened = 0;
  for (int frame = 0; frame < 3; ++frame) {
    for (const std::byte byte : sealer.seal(kText)) {
      opener.feed({&byte, 1});
      opened += opener.next() == kText ? 1 : 0;
    }
  }
  EXPECT_EQ(opened, 3);
}

TEST(Seal, NoBitCanBeFlipped) {
  const Blob frame = Sealer().seal(kText);
  for (std::size_t bit = 0; bit < 8 * frame.size(); ++bit) {
    Blob damaged = frame;
    damaged[bit / 8] ^= std::byte{1} << (bit % 8);
    try {
      EXPECT_FALSE(open_one({}, damaged)) << bit;
    } catch (const Error&) {
    }
  }
}

TEST(Seal, AFrameCannotBeReplayed) {
  const Key secret = random_key();
  const Key challenge = random_key();
  const Blob frame = Sealer(session_key(secret, challenge, "m:1")).seal(kText);
  Opener opener(session_key(secret, challenge, "m:1"));
  opener.feed(frame);
  EXPECT_EQ(opener.next(), kText);
  opener.feed(frame);
  EXPECT_THROW(opener.next(), Error);
  EXPECT_THROW(open_one(session_key(secret, random_key(), "m:1"), frame), Error);
  EXPECT_THROW(open_one(session_key(secret, challenge, "m:2"), frame), Error);
  EXPECT_THROW(open_one(session_key(random_key(), challenge, "m:1"), frame), Error);
}

TEST(Seal, ASizeIsRefusedBeforeItsBytesArrive) {
  Opener stranger({}, kMaxHelloBytes);
  stranger.feed(wire::encode<std::uint32_t>(kMaxHelloBytes + 1));
  EXPECT_THROW(stranger.next(), Error);
  EXPECT_THROW(open_one({}, wire::encode<std::uint32_t>(kMaxMessageBytes + 1)), Error);
}

Knowledge random_knowledge(std::mt19937& random) {
  const auto small = [&] { return static_cast<int>(random() % 3); };
  const auto set = [&] {
    MemberSet members;
    for (int count = 1 + small(); count > 0; --count)
      members.insert(static_cast<int>(random() % 200));
    return members;
  };
  Knowledge known;
  known.roll_call = {small(), set(), set(), set(), set(), set(), {{small(), small()}}};
  known.proposal = {small(), {small()}};
  known.votes = set();
  known.view.round = small();
  known.view.active.insert(static_cast<int>(known.view.round));
  const auto position = [&] {
    return Position{small(), static_cast<std::uint64_t>(small()), small(), small(), small() == 0};
  };
  known.activity = {small(), small(), position(), small() == 0, position(),
                    set(),   set(),   set(),      set()};
  known.report = {small(), static_cast<Trouble>(small())};
  known.ending = {small()};
  return known;
}

TEST(Knowledge, MergesAlikeInAnyOrderAndAnyNumberOfTimes) {
  std::mt19937 random(1);
  const auto merged = [](Knowledge a, const Knowledge& b) {
    a.merge(b);
    return a;
  };
  for (int trial = 0; trial < 2000; ++trial) {
    const Knowledge a = random_knowledge(random);
    const Knowledge b = random_knowledge(random);
    const Knowledge c = random_knowledge(random);
    ASSERT_EQ(merged(a, b), merged(b, a));
    ASSERT_EQ(merged(merged(a, b), c), merged(a, merged(b, c)));
    ASSERT_FALSE(merged(a, b).merge(b));
  }
}

TEST(Message, ComesBackAsSentUnlessItNamesAStranger) {
  std::mt19937 random(2);
  const Gossip sent{.knowledge = std::make_shared<Knowledge>(random_knowledge(random)),
                    .asks = {199}};
  const Blob bytes = wire::encode(Message(sent));
  const auto got = std::get<Gossip>(decode_message(bytes, 200));
  EXPECT_EQ(*got.knowledge, *sent.knowledge);
  EXPECT_EQ(got.asks, sent.asks);
  EXPECT_THROW(decode_message(bytes, 199), Error);
  for (std::size_t size = 0; size < bytes.size(); ++size) {
    EXPECT_THROW(decode_message(std::span(bytes).first(size), 200), Error);
  }
}

TEST(Vintage, GrowsWithTheStartThatSavedAnyRunsPiece) {
  const std::filesystem::path store = testing::TempDir() + "sbx-pieces-" + std::to_string(getpid());
  const auto with_piece = [&](const char* run, std::int64_t start) {
    std::filesystem::create_directories(store / run);
    std::ofstream(store / run / checkpoint::piece_name({.set = {.incarnation = {start}}})) << 1;
    return vintage_of(store);
  };
  EXPECT_EQ(vintage_of(store), kNoPieces);
  const Vintage first = with_piece("a", 1);
  EXPECT_GT(first, kMayHoldPieces);
  const Vintage later = with_piece("b", 10);
  EXPECT_GT(later, first);
  EXPECT_EQ(with_piece("c", 9), later);
  std::filesystem::remove_all(store);
}

TEST(VoteFile, ATornWriteLeavesTheRecordBefore) {
  const std::filesystem::path store = testing::TempDir() + "sbx-votes-" + std::to_string(getpid());
  {
    VoteFile file(store);
    for (const Round round : {4, 5}) ASSERT_TRUE(file.write({.record = {.promised = round}}));
    EXPECT_TRUE(inspect_votes(store).node_alive);
    EXPECT_THROW(VoteFile{store}, Error);
  }
  EXPECT_FALSE(inspect_votes(store).node_alive);
  EXPECT_EQ(VoteFile(store).found().record.promised, 5);
  std::fstream(store / kVoteFileName).seekp(30) << "torn";
  EXPECT_EQ(VoteFile(store).found().record.promised, 4);
  std::filesystem::resize_file(store / kVoteFileName, 100);
  EXPECT_EQ(VoteFile(store).found().record, Record{});
  std::filesystem::remove_all(store);
}

TEST(VoteFile, FromABackupIsNotBehindTheStartsInItsStore) {
  const std::filesystem::path store = testing::TempDir() + "sbx-backup-" + std::to_string(getpid());
  ASSERT_TRUE(VoteFile(store).write({.record = {.promised = 2}}));
  std::filesystem::create_directories(store / "checkpoints/i000005-0c1f7755dec04088");
  std::filesystem::create_directories(store / "runs/shot/checkpoints/i000007-1c1f7755dec04088");
  EXPECT_EQ(VoteFile(store).found().record.promised, 2);
  std::filesystem::create_directories(store / "checkpoints/i000002-0c1f7755dec04011");
  EXPECT_EQ(VoteFile(store).found().record.promised, 7);
  std::filesystem::remove_all(store);
}

TEST(VoteFile, HoldsTwoViewsOfTheMostMembers) {
  const std::filesystem::path store = testing::TempDir() + "sbx-wide-" + std::to_string(getpid());
  MemberSet last;
  last.insert(32'767);
  const View view{.round = 1, .active = last, .suspects = last, .drained = last, .proven = last};
  const Record wide{.promised = 2, .proposal = {.round = 2, .view = view}, .view = view};
  Record wider = wide;
  wider.view.cause = std::string(kMaxText, 'x');
  for (const Record& record : {Record{.promised = 1}, wide, wider, Record{.promised = 3}, wide}) {
    EXPECT_TRUE(VoteFile(store).write({.members = 32'768, .record = record}));
    EXPECT_TRUE(VoteFile(store).found().record == record);
  }
  std::filesystem::remove_all(store);
}

Record record_of_version(int version) {
  const std::string file = read_file(SBX_OLD_VOTES "/version" + std::to_string(version) + ".votes");
  return parse_vote_file(std::as_bytes(std::span(file))).value_or(Votes{}).record;
}

TEST(VoteFile, Versions1And2KeepTheirRound) {
  for (const int version : {1, 2}) EXPECT_EQ(record_of_version(version), Record{.promised = 2});
}

TEST(VoteFile, Version3KeepsEverything) {
  const Record record = record_of_version(3);
  EXPECT_EQ(record.voted, 4);
  EXPECT_EQ(record.view.round, 3);
  EXPECT_EQ(record.view.strikes, 10);
  EXPECT_EQ(record.view.proven.size(), 3);
  EXPECT_EQ(record.ending, record.proposal.ending);
  EXPECT_EQ(record.ending.view, record.view.id());
  EXPECT_EQ(record.ending.exit_code, 3);
}

TEST(VoteFile, Version4KeepsEverything) {
  const Record record = record_of_version(4);
  EXPECT_EQ(record.view.best.step, 5);
  EXPECT_EQ(record.view.proven.size(), 3);
  EXPECT_GT(record.view.started_at, 0);
  EXPECT_EQ(record.proposal.ending.job, record.view.job);
  EXPECT_EQ(record.proposal.ending.exit_code, 3);
}

TEST(VoteFile, Version5KeepsEverything) {
  const Record record = record_of_version(5);
  EXPECT_EQ(record.view.round, 8);
  EXPECT_EQ(record.view.best.runs, 2);
  EXPECT_EQ(record.view.best.saving_run, record.view.best.run);
  EXPECT_EQ(record.view.best.saving_step, 20);
  EXPECT_EQ(record.view.best.result, 0xd33d554377d27262);
  EXPECT_EQ(record.view.drained.size(), 1);
  EXPECT_EQ(record.ending.exit_code, 3);
  EXPECT_EQ(record.common_command, 0xea79f7c2e5bd4b90);
}

TEST(VoteFile, Version6KeepsEverything) {
  const Record record = record_of_version(6);
  EXPECT_EQ(record.view.active.size(), 3);
  EXPECT_EQ(record.ending.view, record.view.id());
  EXPECT_EQ(record.ending.exit_code, 3);
}

TEST(VoteFile, Version7KeepsEverything) {
  const Record record = record_of_version(7);
  EXPECT_EQ(record.view.active.size(), 3);
  EXPECT_EQ(record.ending.view, record.view.id());
  EXPECT_EQ(record.ending.exit_code, 3);
}

TEST(VoteFile, HoldsTheMostSuccessors) {
  const std::filesystem::path store = testing::TempDir() + "sbx-most-" + std::to_string(getpid());
  Record most{.promised = 2};
  for (MemberId place = 0; place < static_cast<int>(kMaxSuccessors); ++place)
    most.successors.claim(place, std::string(kMaxAddress, 'x'));
  for (const Record& record : {most, Record{.promised = 3}, Record{.promised = 4}, most}) {
    EXPECT_TRUE(VoteFile(store).write({.members = 32'768, .record = record}));
    EXPECT_TRUE(VoteFile(store).found().record == record);
  }
  std::filesystem::remove_all(store);
}

TEST(Position, ATeamWithFewerRunsIsFurtherByItsSaves) {
  const auto beside_a_finished_team = [](std::int64_t saved) {
    Position all{.runs = 1, .run = 5, .step = saved, .saving_run = 5, .saving_step = saved};
    all.merge({.runs = 2, .run = 7, .saved_step = 9, .complete = true});
    return all;
  };
  Position best = beside_a_finished_team(140);
  EXPECT_EQ(best.advance(beside_a_finished_team(280), {.resumed_step = 140}), Gain::some);
  EXPECT_EQ(best.advance(beside_a_finished_team(260)), Gain::none);
  EXPECT_EQ(best.advance(beside_a_finished_team(280)), Gain::none);
}

TEST(Position, ASaveIsFurtherIfItBuildsOnTheLast) {
  Position best;
  const auto saves = [&best](std::int64_t from, std::int64_t to) {
    return best.advance(
        {.runs = 1, .run = 5, .step = to, .saved_step = to, .saving_run = 5, .saving_step = to},
        {.resumed_step = from});
  };
  EXPECT_EQ(saves(0, 1200), Gain::some);
  EXPECT_EQ(saves(800, 810), Gain::perhaps);
  EXPECT_EQ(saves(810, 820), Gain::some);
  // These never last.
  EXPECT_EQ(saves(810, 830), Gain::perhaps);
  EXPECT_EQ(saves(0, 840), Gain::none);
  EXPECT_EQ(saves(0, 850), Gain::none);
}

TEST(Position, KeptWorkIsFurtherUnlessTheProgramThenFails) {
  const Position end{.runs = 1, .run = 5, .step = 100, .saved_step = 100, .complete = true};
  Position best = end;
  EXPECT_EQ(best.advance(end, {}, true), Gain::none);
  EXPECT_EQ(best.advance(end, {.has_kept_work = true}, true), Gain::some);
  EXPECT_EQ(best.advance(end, {.has_kept_work = true}, false), Gain::perhaps);
}

TEST(Position, RunsWithNewNamesAreFurtherOnlyByNewResults) {
  for (const std::int64_t step : {0, 10}) {
    Position best{.runs = 3, .run = 7, .step = step, .result = 1};
    EXPECT_EQ(best.advance({.runs = 3, .run = 8, .step = step, .result = 2}), Gain::some);
    EXPECT_EQ(best.advance({.runs = 3, .run = 9, .step = step, .result = 2}), Gain::perhaps);
  }
}

TEST(Position, AVerdictIsFurtherByItsStepsOrItsSaves) {
  const auto at = [](int step, int verdict_step, int saved) {
    return Position{.runs = 1,
                    .step = step,
                    .saved_step = 100,
                    .verdict_step = verdict_step,
                    .saved_verdict_step = saved};
  };
  Position best = at(100, 0, 0);
  EXPECT_EQ(best.advance(at(100, 30, 0)), Gain::some);
  EXPECT_EQ(best.advance(at(100, 30, 0)), Gain::none);
  EXPECT_EQ(best.advance(at(100, 25, 20)), Gain::some);
  EXPECT_EQ(best.advance(at(100, 28, 20)), Gain::none);
  EXPECT_EQ(best.advance(at(101, 0, 0)), Gain::some);  // A second pass.
}

TEST(Position, AnotherRunIsFurtherOnlyIfOneIsOver) {
  const auto further = [](Position best, const Position& later) {
    return best.advance(later) != Gain::none;
  };
  const Position middle{.runs = 1, .run = 7, .step = 50, .saved_step = 40};
  const Position end{.runs = 1, .run = 7, .step = 100, .saved_step = 100, .complete = true};
  EXPECT_FALSE(further(middle, middle));
  EXPECT_FALSE(further(end, end));
  EXPECT_FALSE(further(end, {}));
  EXPECT_TRUE(further(middle, {.runs = 1, .run = 7, .step = 45, .saved_step = 45}));
  EXPECT_TRUE(further(middle, {.runs = 2, .run = 7}));
  EXPECT_TRUE(further(end, {.runs = 1, .run = 8}));
  // A folder that is named after the time.
  EXPECT_FALSE(further(middle, {.runs = 1, .run = 8, .step = 50, .saved_step = 40}));
}

TEST(Position, AnEarlierRunThatIsOpenedAgainIsNotFurther) {
  const Position third{.runs = 3, .run = 9, .step = 50, .saved_step = 40};
  Position best = third;
  EXPECT_EQ(best.advance({.runs = 1, .run = 7, .saved_step = 100, .complete = true}), Gain::none);
  EXPECT_EQ(best.advance({.runs = 2, .run = 8}), Gain::none);
  EXPECT_EQ(best, third);
}

TEST(Position, OneWholeRunAfterAnotherMayBeTheSameWorkAgain) {
  const auto whole = [](std::uint64_t name) {
    return Position{.runs = 1, .run = name, .step = 100, .complete = true};
  };
  EXPECT_EQ(whole(7).advance(whole(7)), Gain::none);
  EXPECT_EQ(whole(7).advance(whole(8)), Gain::perhaps);
  EXPECT_EQ(whole(0).advance(whole(0)), Gain::perhaps);
}

TEST(Seating, SpreadsRanksInOrderAndEvenly) {
  const Settings settings{
      .members = std::vector<std::string>(5), .ranks = 11, .spares = 1, .limits = {}};
  MemberSet active;
  for (const MemberId member : {1, 3, 4}) active.insert(member);
  const Seating seating(settings, active);
  std::vector<MemberId> owners(settings.ranks);
  for (int rank = 0; rank < settings.ranks; ++rank) owners[rank] = seating.member_of_rank(rank);
  EXPECT_THAT(owners, ElementsAre(4, 4, 4, 4, 1, 1, 1, 1, 3, 3, 3));
}

TEST(Seating, KeepsPairsOfRanksOnTwoMachinesAfterALoss) {
  const Settings settings{.members = std::vector<std::string>(8), .ranks = 8, .limits = {}};
  MemberSet active;
  for (MemberId member = 0; member < 8; ++member) {
    active.insert(member);
    const Seating seating(settings, active);
    EXPECT_EQ(seating.first_rank(seating.seats()), 8);
    for (int rank = 0; active.size() > 4 && rank < 8; rank += 2) {
      EXPECT_NE(seating.member_of_rank(rank), seating.member_of_rank(rank + 1));
    }
  }
}

TEST(Seating, LeavesEachSurvivorItsOneRank) {
  for (const int machines : {4, 6, 7, 16}) {
    const Settings settings{
        .members = std::vector<std::string>(machines), .ranks = machines, .limits = {}};
    for (MemberId lost = 0; lost < machines; ++lost) {
      MemberSet active;
      for (MemberId member = 0; member < machines; ++member) {
        if (member != lost) active.insert(member);
      }
      const Seating seating(settings, active);
      const int moved = std::max(lost, 1);
      for (int rank = 1; rank < machines; ++rank) {
        EXPECT_EQ(seating.member_of_rank(rank) == rank, rank != moved);
      }
      EXPECT_EQ(seating.member_of_rank(0), seating.member(0));
      EXPECT_NE(seating.member_of_rank(moved) % 2, moved % 2);
      EXPECT_NE(seating.member_of_rank(moved) / 2, moved / 2);
    }
  }
}

TEST(StuckConnections, AreThisUsersThatRepeatAPacket) {
  std::stringstream table;
  table << "  sl  local_address rem_address   st tx_queue rx_queue tr tm->when retrnsmt   uid\n";
  const auto add = [&](const char* port, const char* state, int repeats, uid_t user) {
    table << "   0: 0100090A:9C40 0300090A:" << port << " " << state
          << " 00000001:00000000 01:00000190 0000000" << repeats << "  " << user << " 0 4711\n";
  };
  add("0400", "02", 2, geteuid());
  add("0401", "01", 5, geteuid());
  add("0402", "01", 1, geteuid());
  add("0403", "04", 5, geteuid());
  add("0404", "01", 5, geteuid() + 1);
  EXPECT_THAT(stuck_connections(table),
              ElementsAre(RemoteEnd{0x0A090003, 1024}, RemoteEnd{0x0A090003, 1025}));
}

TEST(Neighbours, AreMutualAndFew) {
  for (const int members : {1, 2, 20, 21, 64, 1000}) {
    for (const MemberId other : neighbours(0, members)) {
      EXPECT_THAT(neighbours(other, members), testing::Contains(0));
    }
  }
  EXPECT_EQ(neighbours(7, 1000).size(), 18);
  EXPECT_EQ(neighbours(7, 10'000).size(), 26);
}

TEST(Members, AreReadAsPeopleWriteThem) {
  EXPECT_THAT(parse_members("\xEF\xBB\xBF# rack 1\r\na:1, b:2 # slow\r\n\r\nc:65535,"),
              ElementsAre("a:1", "b:2", "c:65535"));
  for (const char* bad : {"", "a", "a:", ":1", "a:0", "a:65536", "a:1x", "a:1,a:1", "@/no/file"}) {
    EXPECT_THROW(parse_members(bad), Error) << bad;
  }
}

TEST(LastWords, NameTheEndsThatOpenMpiCouldNotConnectTo) {
  LastWords words;
  words.add("connect() to 10.9.0.7:27000 failed\n------------\n", Time{0});
  words.add("  Message:    connect() to 10.9.0.3:1024 failed\n------------\n", Time{0});
  EXPECT_EQ(words.take_failed_connections(), std::vector({RemoteEnd{0x0a090003, 1024}}));
  EXPECT_TRUE(words.take_failed_connections().empty());
}

TEST(LastWords, SkipOpenMpisRemarksAndGrowStale) {
  LastWords words;
  words.add("first\nthe ca", Time{0});
  words.add("use\n[host:1] noise\n------------\nMPI_ABORT was invoked\n------------\n", Time{0});
  EXPECT_EQ(words.get(Time{100}), "the cause");
  EXPECT_EQ(words.get(Time{60'000}), "");
}

}  // namespace
}  // namespace sbx::launch
