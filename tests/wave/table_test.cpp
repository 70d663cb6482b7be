#include "input/table.hpp"

#include <gmock/gmock.h>

#include <complex>

#include "physics/stencil.hpp"

namespace wave {
namespace {

/// The numbers, or the refusal.
std::string reading(const std::string& text, std::optional<char> decimal = {}) try {
  const Table table({"t.csv", decimal}, text, {"x_m", "z_m"}, {"shot"});
  std::string all;
  for (std::size_t row = 0; row < table.rows(); ++row)
    all += fmt::format("({} {})", table.at(row, "x_m"), table.at(row, "z_m"));
  return all;
} catch (const sbx::Error& error) {
  return error.what();
}

TEST(Table, ReadsWhatASpreadsheetSaves) {
  std::string wide = "\xff\xfe";
  for (const char c : std::string("x_m\tz_m\r\n1250.5\t8\r\n3\t-0.25\r\n")) wide += {c, '\0'};
  std::string big_endian;
  for (const char16_t c : std::u16string(u"\ufeffx_m,z_m,\U0001f30a\n1250.5,8,a\n3,\u22120.25,b"))
    big_endian += {static_cast<char>(c >> 8), static_cast<char>(c)};
  for (const auto& text : std::vector<std::string>{
           "x_m,z_m\n1250.5,8\n3,-0.25", wide, big_endian,
           "\xef\xbb\xbfx_m,z_m,,\r\n1250.5,8,,\r\n,,,\r\n3,-0.25,,\r\n",
           "sep=;\rLine 7, \"north\r\rZ (m);X (m)\r8;1250,500\r-0,25;3,000\r",
           "note,x_m,z_m\n\"a, \"\"b\"\"\nc\", \"1250.5\" ,+8\n5\" caf\xe9,3,-2.5E-01\n",
           "# x_m z_m\n1250.5 8\n3 -0.25\n", "# x_m z_m\n1 1250.5 8\n2 3 -0.25\n",
           "x_m,z_m,shot\n1250.5,8,\n3,-0.25,7\n",
           "  x_m    z_m\n1250.5   8\n# a remark\n   3   -0.25\n"}) {
    EXPECT_EQ(reading(text), "(1250.5 8)(3 -0.25)") << text;
  }
  EXPECT_EQ(reading("x_m;z_m\n1,250;8\n", ','), "(1.25 8)");
}

TEST(Table, NamesTheLineAndTheCause) {
  for (const auto& [text, message] : std::vector<std::pair<std::string, std::string>>{
           {"title\nx_km,z_m\n1,2\n", "line 2: no column is named x_m"},
           {"x_m,z_m,X (m)\n1,2,3\n", "line 1: two columns are named x_m"},
           {"Shot ID,x_m,z_m\n1,2,3\n", "line 1: the column \"Shot ID\" is not read"},
           {"x_m,z_m\n", "has no row"},
           {"\xfe\xff\xd8\x3c\x20\x20", "damaged UTF-16"},
           {"x_m,z_m,n\n1,2,\"a\nb\"\n\n1,\n", "line 5: z_m is empty"},
           {"x_m,z_m\n1,5,2\n", "line 2: it has 3 cells"},
           {"x_m,z_m\n1,\"2\n3,4\n", "line 2: a quote is not closed"},
           {"x_m,z_m\n#DIV/0!,2\n3,4\n", "line 2: x_m is \"#DIV/0!\""},
           {"x_m,z_m,shot\n900,8,\n1,250,8,\n", "line 3: it has 4 cells"},
           {"x_m,z_m,shot\n1,2,3\n2,3\n", "line 3: shot is empty"},
           {"x_m,z_m\n1,nan\n", "line 2: z_m is \"nan\""},
           {"x_m,z_m\n\"1,250.5\",2\n", "line 2: x_m is \"1,250.5\", which is no plain"},
           {"x_m;z_m\n900;8\n1.250;8\n", "line 3: x_m is \"1.250\", where"},
           {"x_m;z_m\n1.250;8,5\n", "line 2: z_m is \"8,5\", but"},
           {"name,x_m,z_m\n#1,2,3\n", "line 2: it could be a comment or a row"}}) {
    EXPECT_THAT(reading(text), testing::HasSubstr(message));
  }
}

TEST(Table, KeepsTheDecimalCommasOfALoneColumn) {
  const auto first = [](const char* text, std::optional<char> decimal) {
    return Table({"t.csv", decimal}, text, {"amplitude"}).at(0, "amplitude");
  };
  for (const auto decimal : {std::optional(','), std::optional<char>()}) {
    EXPECT_EQ(first("amplitude\n1,25\n-3\n", decimal), 1.25);
    EXPECT_THROW(first("Amplitude, bar\n1,25\n-3\n", decimal), sbx::Error);
  }
  EXPECT_THROW(first("amplitude\n1\n\n2\n", {}), sbx::Error);
  EXPECT_THROW(first("amplitude\n\"\"\n2\n", {}), sbx::Error);
  EXPECT_EQ(first("amplitude,gun\n1,25\n", '.'), 1);
}

TEST(Stencil, ReadsWavesOfThreeNodesOrMore) {
  const Problem problem{.grid = {40, 1, 1}};
  for (int twentieths = -10; twentieths < 20; ++twentieths) {
    for (int sixtieths = 0; sixtieths <= 40; ++sixtieths) {
      const double k = std::numbers::pi * sixtieths / 60;
      const double shift = twentieths / 20.0;
      std::complex<double> sum;
      for (const Tap& tap : taps(problem, {{20, 0, 0}, {shift, 0, 0}}, 0))
        sum += tap.weight * std::polar(1.0, k * tap.node);
      EXPECT_LT(std::abs(sum - std::polar(1.0, k * (20 + shift))), 1.5e-3);
    }
  }
}

}  // namespace
}  // namespace wave
