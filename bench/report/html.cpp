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
constexpr std::size_t kMaxPointCount = 450;
constexpr std::size_t kMaxLabelledFaultCount = 8;

constexpr std::string_view kStyle = R"(
body { font: 15px system-ui, sans-serif; max-width: 1020px; margin: 2em auto; padding: 0 1em; color: #1c2430 }
table { border-collapse: collapse; display: inline-table; vertical-align: top; margin: 0 2.5em 1.5em 0 }
th, td { padding: 3px 10px; text-align: right; border-bottom: 1px solid #dde2e8; overflow-wrap: anywhere }
th:first-child, td:first-child { text-align: left }
svg { width: 100%; font-size: 12px } path { fill: none; stroke-width: 1.3 }
.grid { stroke: #dde2e8 } .fault { stroke: #c0262d; stroke-dasharray: 4 3 } .outage { fill: #c0262d33 }
.passed { color: #17703a } .failed { color: #c0262d }
)";

struct Series {
  std::string name;
  std::string color;
  std::vector<double> values;  // NaN: no value.
};

// Consecutive samples of the report's time series, merged into at most kMaxPointCount points.
struct Timeline {
  double start_s = 0;
  double interval_s = 0;
  std::vector<double> offered_pps, delivered_pps, lost_pps, mean_latency_us, max_latency_us;
};

Timeline resample(const Report& samples, double start_s, double end_s) {
  const double sample_s = std::max(samples["interval_ms"].get<double>() / 1000, 1e-6);
  const auto get_index = [&](double time_s) {
    return static_cast<std::size_t>(
        std::clamp(time_s / sample_s, 0.0, static_cast<double>(samples["offered_packets"].size())));
  };
  const std::size_t first = get_index(start_s);
  const std::size_t end = get_index(end_s);
  const std::size_t stride = 1 + (end - first) / kMaxPointCount;
  Timeline timeline{static_cast<double>(first) * sample_s, static_cast<double>(stride) * sample_s};
  for (std::size_t point = first; point + stride <= end; point += stride) {
    double offered_count = 0, delivered_count = 0, lost_count = 0, latency_sum_us = 0, max_latency_us = 0;
    for (std::size_t index = point; index < point + stride; ++index) {
      const auto get_value = [&](const char* key) { return samples[key][index].get<double>(); };
      offered_count += get_value("offered_packets");
      delivered_count += get_value("delivered_packets");
      lost_count += get_value("lost_packets");
      latency_sum_us += get_value("mean_latency_us") * get_value("delivered_packets");
      max_latency_us = std::max(max_latency_us, get_value("max_latency_us"));
    }
    timeline.offered_pps.push_back(offered_count / timeline.interval_s);
    timeline.delivered_pps.push_back(delivered_count / timeline.interval_s);
    timeline.lost_pps.push_back(lost_count / timeline.interval_s);
    timeline.mean_latency_us.push_back(delivered_count > 0 ? latency_sum_us / delivered_count : NAN);
    timeline.max_latency_us.push_back(delivered_count > 0 ? max_latency_us : NAN);
  }
  return timeline;
}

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
  Plot(const Report& faults, const Timeline& timeline, std::vector<Series> series, bool is_logarithmic)
      : faults_(faults),
        series_(std::move(series)),
        is_logarithmic_(is_logarithmic),
        start_s_(timeline.start_s),
        interval_s_(timeline.interval_s),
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
  [[nodiscard]] double get_x(double time_s) const { return kPlotWidth * (time_s - start_s_) / duration_s_; }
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
    for (auto tick = static_cast<int>(std::ceil(start_s_ / step_s)); tick * step_s <= start_s_ + duration_s_;
         ++tick) {
      svg += fmt::format(R"(<text x="{:.1f}" y="{}" text-anchor="middle">{:g} s</text>)",
                         get_x(tick * step_s), kPlotHeight + 18, tick * step_s);
    }
    return svg;
  }

  [[nodiscard]] std::string draw_series(const Series& line) const {
    std::string path;
    for (std::size_t index = 0; index < line.values.size(); ++index) {
      if (std::isnan(line.values[index])) continue;
      const bool is_connected = index > 0 && !std::isnan(line.values[index - 1]);
      path += fmt::format("{}{:.1f},{:.1f}", is_connected ? 'L' : 'M',
                          get_x(start_s_ + (static_cast<double>(index) + 0.5) * interval_s_),
                          get_y(to_axis_value(line.values[index])));
    }
    return fmt::format(R"(<path stroke="{}" d="{}"/>)", line.color, path);
  }

  [[nodiscard]] std::string draw_faults() const {
    std::string svg;
    for (std::size_t index = 0; index < faults_.size(); ++index) {
      const Report& fault = faults_[index];
      const double x = get_x(fault["at_s"]);
      if (x < 0 || x > kPlotWidth) continue;
      const std::string name = escape_html(fault.value("action", "") + " " + fault.value("target", ""));
      svg += fmt::format(
          R"(<g transform='translate({0:.1f})'><title>{1}. {2}</title><line class="fault" y2="{3}"/>)"
          R"(<rect class="outage" width="{4:.1f}" height="{3}"/><text y="-8" text-anchor="middle">{5}</text></g>)",
          x, index + 1, name, kPlotHeight,
          std::min(get_x(start_s_ + fault["outage_ms"].get<double>() / 1000), kPlotWidth - x),
          faults_.size() <= kMaxLabelledFaultCount ? name : "");
    }
    return svg;
  }

  const Report& faults_;
  std::vector<Series> series_;
  bool is_logarithmic_;
  double start_s_;
  double interval_s_;
  double duration_s_;
  double axis_range_ = 1;
  double tick_step_ = 1;
};

std::string draw_rates(const Report& faults, const Timeline& timeline, std::string_view title) {
  return Plot(faults, timeline,
              {{"offered", "#8a94a0", timeline.offered_pps},
               {"lost", "#e08a00", timeline.lost_pps},
               {"delivered", "#1f6fd0", timeline.delivered_pps}},
              /*is_logarithmic=*/false)
      .draw(title);
}

std::string draw_plots(const Report& report) {
  const Report& faults = report["faults"];
  const Timeline timeline = resample(report["time_series"], 0, INFINITY);
  const Plot latencies(
      faults, timeline,
      {{"maximum", "#e08a00", timeline.max_latency_us}, {"mean", "#1f6fd0", timeline.mean_latency_us}},
      /*is_logarithmic=*/true);
  std::string html =
      draw_rates(faults, timeline, "Packets per second") + latencies.draw("Latency in microseconds");
  if (faults.empty()) return html;
  const Report& longest = *std::max_element(
      faults.begin(), faults.end(),
      [](const Report& left, const Report& right) { return left["outage_ms"] < right["outage_ms"]; });
  const double at_s = longest["at_s"];
  const double margin_s = std::max(longest["outage_ms"].get<double>() / 1000, 0.05);
  return html + draw_rates(faults, resample(report["time_series"], at_s - margin_s, at_s + 3 * margin_s),
                           "Packets per second around the longest outage");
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
