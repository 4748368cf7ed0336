// The report as one HTML page with inline SVG plots.
#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "bench/report/report.h"

namespace ftnat::bench {
namespace {

constexpr double kPlotWidth = 900;
constexpr double kPlotHeight = 220;
constexpr double kLeftMargin = 80;
constexpr double kTopMargin = 24;
constexpr std::size_t kMaxPointCount = 900;
constexpr std::size_t kMaxLabelledFaultCount = 8;

constexpr std::string_view kStyle = R"(
body { font: 15px system-ui, sans-serif; max-width: 1020px; margin: 2em auto; padding: 0 1em; color: #1c2430 }
table { border-collapse: collapse; display: inline-table; vertical-align: top; margin: 0 2.5em 1.5em 0 }
th, td { padding: 3px 10px; text-align: right; border-bottom: 1px solid #dde2e8; overflow-wrap: anywhere }
th:first-child, td:first-child { text-align: left }
svg { width: 100%; font-size: 12px } polyline { fill: none; stroke-width: 1.3 }
.grid { stroke: #dde2e8 } .fault { stroke: #c0262d; stroke-dasharray: 4 3 } .outage { fill: #c0262d33 }
.passed { color: #17703a } .failed { color: #c0262d }
)";

struct Series {
  std::string name;
  std::string color;
  std::vector<double> values;
};

std::string escape_html(std::string_view text) {
  std::string escaped;
  for (const char character : text) {
    const bool is_markup = std::string_view("&<>\"'").find(character) != std::string_view::npos;
    escaped += is_markup ? fmt::format("&#{};", int{character}) : std::string(1, character);
  }
  return escaped;
}

// A step of 1, 2 or 5 times a power of ten that divides `range` into at most 8 intervals.
double choose_tick_step(double range) {
  const double power = std::pow(10, std::floor(std::log10(range / 8)));
  for (const double multiple : {1, 2, 5}) {
    if (range / (multiple * power) <= 8) return multiple * power;
  }
  return 10 * power;
}

class Plot {
 public:
  Plot(const Report& report, std::vector<Series> series, bool is_logarithmic)
      : report_(report),
        series_(std::move(series)),
        is_logarithmic_(is_logarithmic),
        interval_s_(report["time_series"]["interval_ms"].get<double>() / 1000),
        duration_s_(std::max(0.001, interval_s_ * static_cast<double>(series_[0].values.size()))) {
    for (const Series& line : series_) {
      for (const double value : line.values) axis_range_ = std::max(axis_range_, to_axis_value(value));
    }
    tick_step_ = is_logarithmic ? 1 : choose_tick_step(axis_range_);
    axis_range_ = tick_step_ * std::ceil(axis_range_ / tick_step_);
  }

  [[nodiscard]] std::string draw(std::string_view title) const {
    std::string legend;
    std::string lines;
    for (const Series& line : series_) {
      legend += fmt::format(R"(<span style="color:{}">&#9632; {}</span> )", line.color, line.name);
      lines += draw_series(line);
    }
    return fmt::format("<h2>{}</h2><p>{}</p>\n<svg viewBox=\"{} {} 1000 280\">{}{}{}</svg>\n", title, legend,
                       -kLeftMargin, -kTopMargin, draw_axes(), lines, draw_faults());
  }

 private:
  [[nodiscard]] double to_axis_value(double value) const {
    return is_logarithmic_ ? std::log10(std::max(value, 1.0)) : value;
  }
  [[nodiscard]] double get_x(double time_s) const { return kPlotWidth * time_s / duration_s_; }
  [[nodiscard]] double get_y(double axis_value) const { return kPlotHeight * (1 - axis_value / axis_range_); }

  [[nodiscard]] std::string draw_axes() const {
    std::string svg;
    for (int tick = 0; tick <= std::lround(axis_range_ / tick_step_); ++tick) {
      const double value = tick * tick_step_;
      svg +=
          fmt::format(R"(<line class="grid" x2="{0}" y1="{1:.1f}" y2="{1:.1f}"/>)"
                      R"(<text x="-6" y="{1:.1f}" dy="4" text-anchor="end">{2}</text>)",
                      kPlotWidth, get_y(value), format_count(is_logarithmic_ ? std::pow(10, value) : value));
    }
    const double step_s = choose_tick_step(duration_s_);
    for (int tick = 0; tick * step_s <= duration_s_; ++tick) {
      svg += fmt::format(R"(<text x="{:.1f}" y="{}" text-anchor="middle">{:g} s</text>)",
                         get_x(tick * step_s), kPlotHeight + 18, tick * step_s);
    }
    return svg;
  }

  // Each point stands for several samples and is drawn at their least and greatest, so no outage is lost.
  [[nodiscard]] std::string draw_series(const Series& line) const {
    std::string points;
    const std::size_t stride = 1 + line.values.size() / kMaxPointCount;
    for (std::size_t index = 0; index < line.values.size(); index += stride) {
      const auto samples =
          std::span(line.values).subspan(index, std::min(stride, line.values.size() - index));
      const auto [least, greatest] = std::ranges::minmax_element(samples);
      for (const auto sample : {std::min(least, greatest), std::max(least, greatest)}) {
        points += fmt::format("{:.1f},{:.1f} ", get_x(static_cast<double>(index) * interval_s_),
                              get_y(to_axis_value(*sample)));
      }
    }
    return fmt::format(R"(<polyline stroke="{}" points="{}"/>)", line.color, points);
  }

  [[nodiscard]] std::string draw_faults() const {
    std::string svg;
    const Report& faults = report_["faults"];
    for (std::size_t index = 0; index < faults.size(); ++index) {
      const Report& fault = faults[index];
      const std::string name = escape_html(fault.value("action", "") + " " + fault.value("target", ""));
      svg += fmt::format(
          R"(<g transform='translate({0:.1f})'><title>{1}. {2}</title><line class="fault" y2="{3}"/>)"
          R"(<rect class="outage" width="{4:.1f}" height="{3}"/><text y="-8" text-anchor="middle">{5}</text></g>)",
          get_x(fault["at_s"]), index + 1, name, kPlotHeight, get_x(fault["outage_ms"].get<double>() / 1000),
          faults.size() <= kMaxLabelledFaultCount ? name : "");
    }
    return svg;
  }

  const Report& report_;
  std::vector<Series> series_;
  bool is_logarithmic_;
  double interval_s_;
  double duration_s_;
  double axis_range_ = 1;
  double tick_step_ = 1;
};

std::string draw_plots(const Report& report) {
  const Report& samples = report["time_series"];
  const auto get_rates = [&](const char* key) {
    std::vector<double> rates = samples[key];
    for (double& rate : rates) rate *= 1000 / samples["interval_ms"].get<double>();
    return rates;
  };
  const Plot rates(report,
                   {{"delivered", "#1f6fd0", get_rates("delivered_packets")},
                    {"offered", "#8a94a0", get_rates("offered_packets")},
                    {"lost", "#e08a00", get_rates("lost_packets")}},
                   /*is_logarithmic=*/false);
  const Plot latencies(
      report,
      {{"maximum", "#e08a00", samples["max_latency_us"]}, {"mean", "#1f6fd0", samples["mean_latency_us"]}},
      /*is_logarithmic=*/true);
  return rates.draw("Packets per second") + latencies.draw("Latency in microseconds");
}

std::string format_html_table(const ReportTable& table) {
  std::string html = "<table>";
  for (const auto& row : table.rows) {
    html += "<tr>";
    for (const std::string& cell : row) {
      html += fmt::format("<{0}>{1}</{0}>", &row == &table.rows.front() ? "th" : "td", escape_html(cell));
    }
    html += "</tr>\n";
  }
  return html + "</table>\n";
}

}  // namespace

std::string format_html(const Report& report) {
  std::string tables;
  for (const ReportTable& table : build_tables(report)) tables += format_html_table(table);
  return fmt::format(
      "<!DOCTYPE html>\n<html lang=\"en\"><head><meta charset=\"utf-8\"><title>ftnat bench: {0}</title>\n"
      "<style>{1}</style></head><body>\n<h1>ftnat bench: {0}</h1>\n<p class=\"{2}\"><b>{3}</b></p>\n{4}"
      "<h2>Figures</h2>\n{5}<h2>Setup</h2><pre>{6}</pre>\n</body></html>\n",
      escape_html(report["setup"].value("workload", "")), kStyle,
      report["passed"] == true ? "passed" : "failed", escape_html(format_verdict(report)), draw_plots(report),
      tables, escape_html(report["setup"].dump(2, ' ', false, Report::error_handler_t::replace)));
}

}  // namespace ftnat::bench
